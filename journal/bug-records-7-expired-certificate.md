# Status was healthy while an expired certificate shut out every client

**Found.** An independent model tester found it. Every handshake failed, and status had no reason or warning.

**Cause.** The expiry was only a metric, and a failed handshake is not an attempt.

**Fix.** Once a certificate in the client port's file has expired, the router reports that to the controllers and in its own status.
Another model tester found two faults in the first version. It used `unready_reason`, which stopped the replacement of unreachable replicas while clients that
verify nothing were still served (mounts-5). It also ignored intermediates (mounts-6). The report now has its own field, which only status reads.

**Test.** `test_expired_client_port_certificate_reaches_status_and_controllers` in `tests/router/test_supervisor.py`.

**Cost.** An expired intermediate that clients do not need also makes status degraded. 0.2.0's controllers ignore the new field.

**Not kept.** Failing `/readyz`: behind a balancer that verifies no certificate, that would turn a working service into an outage.

**Open.** The controller still takes the clients' absence for a fall in demand.
