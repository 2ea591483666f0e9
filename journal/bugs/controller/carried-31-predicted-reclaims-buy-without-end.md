# carried-31: a wave in every pool bought machines many times over

[The controller's limit](../../decisions/controller-limit.md) recorded 934 launches for 792 notices on half a core, untraced.

**Trace.** The guess was that a slow leader spreads simultaneous notices over seconds, so that they look like a drop with a rate. In simulated time, on a fleet of 238 in 6 pools:

| 95 notices within | Launches before | After |
| --- | --- | --- |
| 0 or 2 s | 95 | 95 |
| 4 s | 1,762 | 259 |
| 6 s | 1,546 | 260 |

That the recorded run had this cause is likely, and not shown. The benchmark was not repeated.

**Cause.** After 3 s, the policy extrapolates a pool's rate of notices, up to all replicas that the pool holds. Those included the successors that it had just launched.
While every pool drops, successors must go to dropping pools. So each pass predicted their loss, and bought their successors.

**Fix.** The prediction covers only the replicas that the pool had when the drop began, or that are ready.

**Left.** At that rate, the policy still expects to lose the whole fleet, and starts one successor for each replica.
The leader's CPU use in a wave, the entry's other half, is unchanged.

**Cost.** None in [the offline results](../../decisions/order-of-precedence.md#cost). **Test.** `test_wave_in_every_pool_replaces_each_replica_at_most_once` in tests/controller/leader/test_launch_counts.py.
