# contracts-5: long prompts are refused beside far idle replicas

An independent model tester found it at ce442ee, on real processes. With 1 near replica and 7 at 140 ms, 54 of 100 prompts of
8,000 tokens were refused at a quarter of the fleet's prefill rate.

## Cause

A prompt beyond a worker's credit went to a far replica only while 90% of all links had room. That rule protects the 200 ms
limit: in a shortage, all workers send to a replica that has just become idle, and a far one hears of its rejection too late.

## Fix

A far replica also gets such a prompt once it has stayed idle for a backoff. The backoff is one round trip if no other worker
had streams there, and otherwise random, up to one round trip per linked worker. In a shortage someone else takes the replica
first.

## Attempts

Real dispatchers and agents ran in simulated time (tests/support/simulated_data_plane.py): 6 replicas of 40,000 prompt
tokens/s, the prompts of experiments/admission/large-prompts.csv, and 9 seeds of 40 s. Cells give the share of the prefill
rate that was used, and the refusals over 200 ms in all seeds.

| Rule | 15 requests/s, 40% from far clients: refused | 47/s, 40% far | 60/s, all far, 6 active of 18 workers |
| --- | --- | --- | --- |
| ce442ee | 6.4% | 0.66, 0 | 0.31, 0 |
| A backoff of at most 4 round trips | 0.9% | 0.77, 0 | 0.76, 13 |
| **Up to one round trip per worker** | 1.4% | 0.76, 1 | 0.58, 1 |

The suggested fix, any far replica with an idle queue, had 4 late refusals in 3 seeds of the second workload. A fixed backoff
of 2 round trips had 3 in 3 seeds of the third. A backoff per linked worker that ignored whether others were active still
refused 2 of 100 in the regression test.

## Test

`test_prompts_beyond_credit_reach_far_idle_replicas` in tests/router/test_spare_capacity.py. All 4 variants fail without the
fix.

## Cost

More long prompts are admitted in a shortage, so it is more often true that every queue is longer than the TTFT target. About
1 request in 20,000 was then refused late, against none before: see known-17.
