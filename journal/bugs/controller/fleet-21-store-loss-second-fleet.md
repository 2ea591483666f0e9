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

**With no machine visible yet,** the inputs equal those of a first start, so no rule can treat the two differently. 0.3.0 launched at once, and
ran 8 machines with `max_replicas` 5. Every empty store now gets the same wait. It ends with the first complete listings from 20 s after the
process's start, and the stored summary hands it to the next leader. A new service whose `max_replicas` is below twice its target therefore
launches after 20 s instead of 3 s, beside a load time of minutes. The restarted variant of the first test now passes.

The simulated control plane of the tests starts with a stored summary, as a service that has run before. Otherwise this wait would shift the
faults of about ten tests of other subjects. `test_new_service_waits_for_listings_only_near_max_replicas` covers the first start.

## What promise 4 does not allow

Two services with one `name` and one cluster token still terminate each other's machines. Each sees a tagged machine without a record, whose
agent never reports. So does a single service that has lost its store and has a machine with a dead agent, and promise 4 requires it to end
that machine. A tag can separate the two cases only if its value outlives the store and never changes while machines run. Only the name and
the cluster token do.

| Tag | The machine that would stay untracked |
| --- | --- |
| A random ID in the control store | Any with a dead agent, after a store loss |
| The same, sparing only machines that are younger than the store | One with a dead agent that a paused leader launched after the loss. It also protects none of the older service's machines. |
| A digest of the admin token, or of the controllers' addresses | Any with a dead agent, after a change of that setting and a store loss |

Each is a new exception to the promise, so none was built. `spotmesh init` generates a cluster token per service, so this needs a copied one.
