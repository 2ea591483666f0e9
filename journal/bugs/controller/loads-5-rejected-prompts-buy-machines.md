# Prompts that the engine rejected bought machines (loads-5)

**Found.** An independent model tester sent one prompt per second that exceeded the context. The fleet grew from 2 replicas to its maximum of 10.

**Cause.** A prompt counted as demand at its arrival.

**Fix.** An admitted prompt counts at its first token or its end, and not after the engine's 4xx. A refused one still counts at once. The fleet stayed at 2.

**Test.** `tests/router/test_demand_counts.py`.

**Cost.** The demand for prefill lags by the time to the first token, or by the whole answer if the engine sends only a whole reply.

**Not kept.** By reasoning: subtracting the tokens later would leave a peak in the earlier report, and a comparison with the context's length would rest on an estimate of the tokens.
