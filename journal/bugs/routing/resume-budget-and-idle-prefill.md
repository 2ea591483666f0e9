# Resumes waited for their budget while survivors were idle

**Found.** An independent model reviewer listed it as an untried remedy for the pause after many replicas vanish.

**Cause.** The budget holds at most one resume per open stream, plus 100. A second wave soon after a first finds it empty. It refills by 20 a second and half a resume per admission,
and a stream that waits for 8 s fails.

**Fix.** Without budget, a resume still starts on a replica that is below its rated streams and has an idle prefill queue. It then displaces no request.
A worker gives up after eight vain searches per tick. The limit of three failures per stream still bounds a request that breaks engines.

**Result.** With an empty budget and an idle survivor, 400 of 400 streams with short prompts start within 1.5 s, where the budget allows 30. With long prompts, the survivor's queue keeps the rate near the budget's.

It does not shorten the pause of a first wave, as had been hoped. These are bad requests in `benchmarks.goodput` with the agents' scenario and
`--replicas 640 --workers 128 --scale 0.04 --recovery-s 15`, for seeds 1 and 2. The later commit also has [the new choice of targets](core-2-3-no-target-for-a-resume.md).

| Event | 0.4.0 | Now |
| --- | --- | --- |
| `kill-7` | 268, 219 | 268, 230 |
| `kill-20` | 2,152, 1,930 | 2,136, 1,930 |
| `notice-20` | 348, 392 | 348, 361 |

There, the streams wait for prefill time, of which the survivors have none to spare. So the known issue stays. Ordering resumes by their slack is still untried.

**Test.** `test_resumes_exceed_the_budget_only_into_idle_prefill_time` in `tests/router/dispatch/test_targets.py`.
