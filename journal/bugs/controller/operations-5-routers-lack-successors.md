# operations-5: a rollout drained replicas before routers knew their successors

An independent model tester found it on ce442ee. A router without the store lost every replica. Without a fault, three rollouts at
a floor of one refused 6 or 7 requests.

**Cause.** A retirement depended only on the agents' reports.

**Fix.** A successor counts once its record has been stored for 1.5 s and its agent reports a router's link. A router without the
store copies the records from a controller. No ready replica is retired while a serving router has neither, or serves without
reporting.

**Failed attempts.** The gate alone made `rollout --wait` last as long as the partition, so the copy was added. The routers' count
of ready replicas could not serve as evidence: it is an estimate, and it would block the cordon of a region that they cannot
reach.

**Test.** The `test_rollout_waits` tests and the one after them in tests/controller/test_retirements.py, and
tests/controller/test_replica_copies.py.

**Cost.** Such a router delays rollouts and scale-in, with a warning. Routers and agents of ce442ee send neither field, and are
assumed to be linked.
