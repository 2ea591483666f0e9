# An engine that kept hanging briefly got no successor (records-lead-stalling-engine)

**Found by.** An independent model tester, as a lead.

**How it showed.** Two of four engines were stopped for 4 s of every 5 s. No successor started within 70 s.

**Cause.** A successor needed 5 s of hang without a break, and the smoothed speed leaves out the reports that show a hang.

**Fix.** The controller also smooths the share of time for which an engine is hung, over 20 s. Above a quarter, which is the bound of a
slow replica, the engine counts as hung. On real processes the successors now start 8 and 11 s after the fault, and none without it.

The first version also terminated such an engine after the timeout of a hang, so a fault that all engines shared ended replicas that still served half of
the time. It is now retired only once the fleet can spare it (`test_brief_hangs_that_successors_share_end_no_serving_replica`).

An independent model tester also found that such a shared fault grew a fleet of 4 to `max_replicas` (successors-3). The share is now compared with the
fleet's upper quartile, as a slow replica's speed is. The same test shows it.

That left such an engine in a fleet at `max_replicas` for good (offers-3, from a further model tester). There it is terminated, if it is below its peers
(`test_full_fleet_replaces_the_one_engine_that_keeps_hanging_briefly`).

The same tester found two more faults. An engine that hung too often to recover, but too little to be retired, stayed uncounted and blocked rollouts
(offers-4). After the timeout it is now retired once it can be spared, or counts again in a full fleet. And a new replica raised the quartile, so one loss bought
a whole fleet (offers-5). Replicas ready for under 40 s are now omitted. The last two tests of the same file show both.

**Test.** `tests/controller/test_replacement.py`, `test_engine_that_keeps_hanging_briefly_gets_a_successor`.

**Cost.** An engine that is wrongly taken for hung for over a quarter of the time (known-12) is replaced too.
