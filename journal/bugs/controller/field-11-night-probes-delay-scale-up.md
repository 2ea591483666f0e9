# field-11: a night of one-token probes delayed the morning's first launch

An independent model tester found this. The launch took 42 to 56 s instead of 16 to 19.

**Cause.** The median duration of the last 180 samples was that of the probes, nearly 0. Two of the three estimates multiply by it, so refused requests counted for nothing.

**Fix.** The median stands only for as much traffic as it was measured with. Traffic beyond twice that rate has the latest duration.

**Rejected, by reasoning.** Weighting the samples by their rate waits for 3.5 steady durations, which is the delay itself. Comparing only the rate of first attempts would
trust the latest duration in an outage, when it is far too long. Comparing only the admitted rate would trust it as a shortage ends. So both must have grown.

**Cost.** Four more medians of 180 numbers a second. **Test.** `test_short_probes_at_night_do_not_hide_the_mornings_refused_requests` in tests/controller/demand/test_request_mix.py.
