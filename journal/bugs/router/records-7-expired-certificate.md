# Status was healthy while an expired certificate shut out every client

**Found.** An independent model tester found it. Every handshake failed, and status had no reason or warning.

**Cause.** The expiry was only a metric, and a failed handshake is not an attempt.

**Fix.** Once a certificate in the client port's file has expired, the router reports that to the controllers and in its own status.
Another model tester found two faults in the first version. It used `unready_reason`, which stopped the replacement of unreachable replicas while clients that
verify nothing were still served (mounts-5). It also ignored intermediates (mounts-6). The report now has its own field, which does not make the router unready.

**Test.** `test_expired_client_port_certificate_reaches_status_and_controllers` in `tests/router/test_supervisor.py`.

**Cost.** 0.2.0's controllers ignore the new field.

**Not kept.** Failing `/readyz`: behind a balancer that verifies no certificate, that would turn a working service into an outage.

## The fleet shrank meanwhile

**Cause.** The controller took the clients' absence for a fall in demand. It did the same while no router was ready, when a load balancer refuses
every request itself: after the loss of all replicas or links, or with an empty API keys file.

**Fix.** While any router reports an expired certificate, or all that report are unready, and for 15 s more, the estimate may rise but not fall below its last
complete value. A restarted controller uses the stored forecast. One unready router beside a ready one holds nothing, because its clients move.

**Test.** `test_forecast_stays_while_clients_cannot_reach_a_router` in tests/controller/test_silent_routers.py.
On real processes, a fleet of 9 had 2 machines 85 s after the expiry, and now has 8.

**Cost.** The fleet keeps its size until the certificate is replaced, even if clients verify nothing and their demand falls. A failure of the load balancer
itself still looks like a service without clients.
