# A small replica refused at its rated load

**Symptom.** Behind two replicas of 2 rated streams, four closed-loop clients got 223 refusals beside 31 answers, nearly all within 0.1 s after an answer's end.

**Cause.** A worker knows a replica's streams only from its load reports. The frame that ends a stream has a report only every second flush, and other workers wait for a heartbeat, up to 0.2 s.
Until then the replica looks full. A large replica hides that behind its burst of a quarter, which is no whole stream on a small one.

**Fix.** When its streams fall below the rated figure, the agent reports to every worker at once. That report leaves before the end marker, which also waits for the ledger.
Counting the end at the worker would have helped only the worker that had the stream.

**Check.** `tests/router/admission/test_rated_load.py` has closed loops on 1 to 8 rated streams. Seven of its eight cases had 9 to 185 refusals before, and none has any now.
