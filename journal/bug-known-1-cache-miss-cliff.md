# known-1 and runs-1: a wave spreads through cache misses (open)

It came from the project's own journal and documents. After a loss of 26% of a fleet of conversations, 11% of the requests
are refused or late until replacements load. An independent model tester saw the same kind on another workload (runs-1), with
a late refusal and 21 admitted requests that failed.

## Measurement

`experiments.routing.simulate` ran conversations at fleet scale 0.03 on 20 replicas, of which 5 were reclaimed at 150 s. The
15 survivors have about the rated streams that the demand needs, and 5 to 8% of the requests were refused. They prefilled at
95 to 101% of their rate, and 6 to 12% of all turns moved to another replica, against 1% before. So nearly the whole loss
exceeds the missing streams, and moves are a large part of the prefill.

The failed requests of runs-1 are reproduced in simulated time: a stream without a first token loses its replica, every other
queue is above the bound for a resume, and the stream ends at its TTFT target. Its late refusal is probably
[known-17](bug-known-17-late-refusal-after-rejection.md).

## Failed attempt

Letting a cached turn stay on its replica up to 1.25 times the rated streams gave 45,800 instead of 49,400 bad requests per
million on one seed, and 32,100 instead of 32,500 on another. In the small test it gave 13.5% instead of 14.2%, against 5.0%
with short prompts. It was not kept.

## Test

Expected failures in tests/router/test_spare_capacity.py (known-1) and tests/router/test_refusal_deadline.py (runs-1).
