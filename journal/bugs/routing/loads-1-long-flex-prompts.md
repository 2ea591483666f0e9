# Long flex prompts made the fleet refuse standard requests (loads-1, partly fixed)

**Found.** An independent model tester sent batches of eight flex prompts of 4 s to eight replicas. 105 of 335 short standard requests got 429.

**Cause.** Every idle prefill queue took a flex prompt of any size, and a flex request without output is never evicted.

**Fix.** A flex prompt that alone exceeds the queue's target may use half of the replicas that standard streams do not need, and at least one. All workers
choose them by a hash of the slot ID, since a count of busy replicas would be stale during a batch. A cached turn stays on its replica. The script then had no refusal in 370.

**Test.** `test_batches_of_long_prompts_leave_replicas_for_another_keys_short_ones` in `tests/router/test_long_prompts.py`.

**Cost.** Such flex requests get less: half of an idle fleet, and an eighth of one at 75% load.
A worker ranks its replicas at most once per tick, which takes 0.4 ms for 600. The first version did so for every request.

**Open.** A fleet of one replica, or one that is nearly full, still loses one replica for the length of the prefill. An eviction instead would be a late refusal.
The same file has an expected failure.
