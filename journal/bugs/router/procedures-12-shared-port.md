# Another service's router shared the client port

**Found.** An independent model tester found it. It started without an error, and about half of the first service's requests got
401.

**Cause.** `SO_REUSEPORT`, which lets a router's successor share its ports, admits any process of the same user.

**Fix.** Each router binds an abstract Unix socket named after the address and its service, and exits if another service has one.
A router of 0.2.0 has none, and is not detected.

**Test.** `test_router_of_another_service_cannot_share_a_port` in `tests/router/test_supervisor.py`.

**Cost.** None.

**Not kept.** Asking the other listener with the admin token, which would refuse a successor that brings a new token.
