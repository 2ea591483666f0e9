# Status was healthy while an expired certificate shut out every client

**Found.** An independent model tester found it. Every handshake failed, and status had no reason or warning.

**Cause.** The expiry was only a metric, and a failed handshake is not an attempt.

**Fix.** Once the client port's certificate has expired, the router reports that as its reason, to the controllers and in its own status.

**Test.** `test_expired_client_port_certificate_reaches_status_and_controllers` in `tests/router/test_supervisor.py`.

**Cost.** None.

**Not kept.** Failing `/readyz`: behind a balancer that verifies no certificate, that would turn a working service into an outage. An expired
intermediate does not count either, since clients may have another path to a root.

**Open.** The controller still takes the clients' absence for a fall in demand.
