# hangs-2: long hangs that all engines shared caused endless launches

**Found by.** An independent model tester. It was a regression of 3972842.

**Symptom.** With every engine hanging for 8 s in every 18 s, a floor of 3 and `max_replicas` 6, the controller launched 17 to 20 machines in 190 s.

**Cause.** Each hang of over 5 s started successors. They filled the fleet, the hanging engines counted again between two hangs, and the successors were retired as surplus.

**Fix.** In a full fleet, an engine that is no worse than its peers counts again only after 20 s without a hang of 5 s. Until then it keeps its slot, unless one hang
lasts 15 s, or a rollout or cordon must replace it. While over three quarters of the engines have long hangs, none is judged by its share of hung time.

**Attempts.** Machines used in 400 s of virtual time:

| Version | Simultaneous hangs | Staggered hangs |
| --- | --- | --- |
| bf54ba4, which terminated serving engines | 13 | 20 |
| bc56f0f | 69 | 7 |
| The fix without its last rule | 6 | 19 |
| The fix | 6 | 6 |

Comparing with the peers in a fleet that is not full changed nothing. Undoing the mechanism would have restored the terminations: with `max_replicas` 3 and a load of 90 s,
bf54ba4 had 0.35 engines generating on average, against 1.65. At bc56f0f a rollout never replaced such a fleet, and now does.

**Tests.** `test_long_hangs_that_all_engines_share_replace_each_at_most_once` and the three tests after it in `tests/controller/test_replacement.py`.
On real processes, eight hangs of 9 s caused 26 launches and 20 terminations at bc56f0f, and now 6 and none. Without hangs there were 3 launches.

**Cost.** A full fleet whose engines all keep hanging, and that had no slot for a [successor to prove itself](voters-1-hanging-majority.md), is replaced only by a rollout, even if new machines would work. As in every earlier version, an engine
that generates for over 15 s between long hangs has recovered. If most engines hang like that, each hang starts successors that are then retired; otherwise see [holds-1](holds-1-recurring-hang.md).
The last two tests of that file show these limits, and are expected to fail.

**Later.** Both limits were removed by [the health model](../../decisions/health-model.md), and those tests pass.
