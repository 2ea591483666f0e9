# known-18: a mispredicted cache hit delays other requests (partly fixed)

It came from the project's own journal and documents. Requests behind a wrongly predicted hit waited past the TTFT target. Three
misleading hits raised the learned retention by 37%. One miss of a fresh prompt erased it, and cached turns then counted as full
prefills for 45 hits.

## Causes

- The retention was one number. Each hit beyond it multiplied it by 1.11, which was too fast for misleading hits and too slow
  after a misleading miss.
- Queued prompts were returned to their workers only once the estimated queue exceeded 4 s, over 2 s after a miss began.

## Fixes

The agent keeps the evidence instead: the youngest misses, and the four oldest hits that no later miss has contradicted. A
single hit raises the retention at most to the youngest miss. Four hits refute all younger misses.

Once a predicted hit is overdue, the agent computes the waits that a miss would cause. It reports each overdue prompt behind it
that would wait past the target, unless giving up its own cache costs more. The worker moves it, at most once. On real processes,
five short requests behind a miss of 3 s started after 0.8 s instead of 3.0 s (one run each).

## Still open

If no other replica has room, an admitted request can be neither moved nor refused in time. Only counting every prompt as
uncached would prevent that, and [such a fleet carries about a quarter of the load](../../decisions/routing.md#each-idea-by-itself). Requests
whose output an engine may hold back, such as those with tools, do not move: their silence proves no queue, and a move would
discard their work.

## Test

`test_hits_restore_the_retention_after_one_miss_of_a_fresh_prompt` and `test_occasional_hits_far_beyond_the_misses_do_not_add_up`
in tests/agent/test_capacity.py, and `test_requests_do_not_wait_behind_a_wrongly_predicted_hit` in
tests/router/test_refusal_deadline.py. Each fails without the fixes. The last is an expected failure with one replica.

## Cost

A moved request uses one of its three attempts, and one resume of the budget.
