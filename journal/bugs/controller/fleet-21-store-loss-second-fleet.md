# fleet-21: a store loss just after launches bought a second fleet

An independent model tester found it on ce442ee. 8 machines ran for 22 s with `max_replicas` 5.

**Cause.** The launches had no record, no agent and no listing yet.

**Fix.** A term counts the launches that its process saw in the store, until a listing from 20 s later.

**Test.** `test_loss_of_the_store_just_after_launches_buys_no_second_fleet` in tests/controller/test_retirements.py.

**Cost.** A lost launch that had failed is repeated up to 30 s later. The new leader must have been running before the loss.

**After a restart.** A process that starts on the emptied store saw no launch. But a machine that it adopts shows that records were lost, and the
unknown launches are at most what the fleet lacks of its target. If twice that does not fit under `max_replicas`, the process launches nothing in its
first 30 s. `test_restart_on_a_lost_store_keeps_max_replicas_beside_unlisted_launches` shows both cases.
On real processes with `max_replicas` 7, e2c5e91 ran 8 machines after such a restart, and the fix 7.

**Open.** If no machine is visible yet, the inputs equal those of a first start. Applying the same wait to every empty store was tried: it kept the
cap, but delayed the first launch of each new service with `max_replicas` below twice its target by 27 s, to avoid an excess that lasts 20 s and
needs a store loss and a restart of all controllers within a service's first 20 s. That variant of the first test is expected to fail.
