# known-17: a request that agents reject is refused late (partly fixed)

It came from the project's own journal and documents.

## Causes

- A far agent's rejection arrives after the 200 ms. The request then had six attempts, which could go to replicas whose reports
  already showed that they would reject it, and was refused although most of its TTFT target was left.
- An idle replica takes a prompt of any size, which voided the credit that it had granted. If that happened to every replica
  within one round trip, a far request could be neither served nor refused in time.

## Fixes

A request that is too old to refuse goes only to replicas whose queue ends within its target. If there is none, it waits for
room until the target is nearly over.

Before a prompt that alone exceeds the TTFT target, an agent reports its queue as full, and waits for the fleet's longest round
trip. Far requests that arrive meanwhile go first. A prompt above the engine's `max_model_len` does not wait, since the engine
will reject it at once.

In simulated time, four workers sent prompts of 0.02 to 4 s to 3 or 8 replicas, at 0.7 to 1.5 times their prefill rate and over
round trips of up to 230 ms:

| 11,930 requests | Before the wait | With it |
| --- | --- | --- |
| Late refusals of prompts that could meet the target | 37 | 0 |
| Late refusals of longer prompts | 9 | 14 |
| All refusals | 3,327 | 3,562 |

On real processes, a short request went to a router 230 ms from the only replica, and within 0.1 s a prompt of 3 s went to a near one.
At ce442ee the short one got a 429 after 1.6 s, in 6 of 6 trials. Now it completed after 0.45 s in all six, and the long one took 3.44 s instead of 3.21 s.

## Still open

Two far workers can send such a long prompt to the last idle replica within one round trip. The second learns of its rejection
after 230 ms, and would wait past the target if it were admitted. Asking first takes the same round trip, and never sending
such prompts far is [contracts-5](contracts-5-far-idle-replicas.md). So only a random backoff makes this rare. A prompt that
warms a cache does not wait either.

## Test

tests/router/test_refusal_deadline.py, with an expected failure for the open part.

## Cost

A refusal that is late anyway comes after about 1.4 s instead of earlier. In a fleet of several geographies, a prompt that
misses the TTFT target anyway starts one round trip later, and an idle prefill queue stays idle for that time: 7% more refusals
in the overload above.
