# Pauses of a second started an overload that lasted for minutes

## Symptom

Two live runs of the agents' scenario collapsed on hosts that were short of CPU time. Routers moved 32,000 streams from silent links in 20 s.
The cached share fell from 0.8 to 0.6, and half of all requests were refused until the end, although the checker saw room.

## Causes

1. **A stalled stream moved to any replica**, however long its queue. In virtual time (`pause-hosts`: each half of the fleet pauses for 0.3 to 2 s, a sixth of the time), that left 30 to 70 s of resumes on every replica.
2. **The prefill rate fell to a tenth when first tokens came late.** The agent took any delay beyond `first_token_s` for prefill, and fed its engine by that rate. So the engine idled, the lower throughput confirmed the estimate, and it fell further.
   With 0.5 s instead of 0.2 s, an engine at 70% load refused 78 to 82% of the requests. A configured rate that was too low never rose either, if all prompts were short.

## Fixes

For the first 4 s of a stall, a stream moves only to a replica with a queue under 0.6 s and a free stream. One with withheld output, such as a tool call, stays, since it would be late after a move.

| `pause-hosts`, 600 replicas, 4% of the fleet, one seed | Bad per million | Bad share 20 s after the last pause |
| --- | --- | --- |
| Before | 30,001 | 57% |
| Moves only into spare capacity, and queued resumes no longer count as streams | 4,426 | 0 |
| Also waiting for 2 s instead of 1.1 s (not kept) | 4,342 | 0 |

The two changes of the second row were not measured apart. What remains are turns that arrive during a pause.

The agent now takes the shortest delay of its last 32 short prompts for the engine's latency. It also samples short prompts while it keeps others back.
The estimate then ends within 16% of the true rate for configured rates of a fifth, and for latencies of 0.1 to 0.7 s (`tests/agent/admission/test_rate_estimate.py`). With 80 ms prompts and 0.5 s of latency it was 53% too high.

**Failed:** feeding the engine by the estimates alone, without waiting for first tokens. A rate that was 3% too high then built a queue inside the engine, where resumes delayed new requests.
A sudden loss of 7% gave 814 bad requests per million instead of 407. I first blamed the latency estimate, and restricting its samples changed nothing.

## Emptied caches

After every cache is emptied, 10% of the requests are still bad at 90 s (15% before). That is no feedback loop. The share falls steadily from 25 s on, prefill is 95 to 100% busy, and under 3% of the turns move.
The conversations need about five times the fleet's prefill rate until each has been prefilled once.
Meanwhile the promise of fast refusals does not hold. Of 65,000 refusals, 95 were late (35 before), and 5,000 requests waited past the target behind wrongly predicted hits, as before.
