# A small replica refused at its rated load

**Symptom.** Behind two replicas of 2 rated streams, four closed-loop clients got 223 refusals beside 31 answers, nearly all within 0.1 s after an answer's end.

**Cause.** A worker knows a replica's streams only from its load reports. The frame that ends a stream has a report only every second flush, and other workers wait for a heartbeat, up to 0.2 s.
Until then the replica looks full. A large replica hides that behind its burst of a quarter, which is no whole stream on a small one.

**Fix.** When its streams fall below the rated figure, the agent reports to every worker at once. That report leaves before the end marker, which also waits for the ledger.
A replica of over 16 rated streams saves those reports, since its burst exceeds the error of an old one.
Counting the end at the worker would have helped only the worker that had the stream.

**Check.** `tests/router/admission/test_rated_load.py` has closed loops on 1 to 8 rated streams. Seven of its eight cases had 9 to 185 refusals before, and none has any now. On llama.cpp, the same clients then got 30 answers and no refusal.

**A side effect.** The change moved one seed of a fairness test over its limit. Six seeds showed that a light key was refused 5% of the time both before and after.
After a rejection it had the heaviest client's limit, and near its fair share it had that client's floor. With both corrected, 2.6% are refused, half of them in the first 5 s.
