# capacity-4 and review-2: `apply` of a machine type retired replicas that were needed

Two independent model testers found this in 0.4.0, on real processes. Removing a type of capacity 0.25 retired 6 of 8 replicas before any launch.
Tripling a type's figures retired 4 of 6, and 62% of the requests got 429.

**Cause.** The policy, the gate and the status took a replica's capacity from today's configuration, or from a similar offering. The replica keeps the figures with which it started.

**Fix.** Agents report all three figures. The status shows that capacity. The policy and the gate count the lower of it and the configured one, as they count a slow replica.
A removed type's price is unknown, so the budget scales the price of its stand-in by capacity.

**Rejected.** Figures in the slot record would be the controller's at the launch, which are wrong if the replicas' file was not updated. An adopted machine would have none.
Counting more than the configured capacity would keep a fleet small after an operator has found its figures too high.

**Cost.** With 898 replicas, a pass takes 6.6 ms instead of 5.3, and a status 9.6 instead of 7.9. Those are the best of three alternating runs on busy cores, whose worst were 10.0 and 8.1, and 16.6 and 17.6.
They include the other changes of this release. Each report has two more numbers. An agent of 0.4.0 reports only `rated_streams`, so a change of only its speeds is still missed until a rollout. Until
the rollout, `risk` computes its headroom from the configured figures, which keeps more than needed. The status has no price for a removed type.

**Tests.** `test_removed_small_type_serves_until_its_successors_are_ready` and `test_raised_figures_of_a_type_retire_no_needed_replica` in tests/controller/test_precedence.py.
