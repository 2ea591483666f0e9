# A healthy replica full of non-streaming answers counted as hung (apis-2)

**Found by.** An independent model tester.

**How it showed.** After one engine was killed, 4 of 4 non-streaming /v1/messages answers on the other replica failed.

**Cause.** Those answers show no tokens. A resumed stream queued behind them, and its silence gave a speed of 0.

**Fix.** While no token arrives, the agent asks the server four times a second whether its model runs. llama.cpp answers `/slots`
only between two steps, and vLLM's `/metrics` count tokens and cache usage. Reported work explains why a prompt waits. A server
with neither counts as working if silent answers fill its rated streams and it answers HTTP.

**Test.** `tests/http_engine/test_hang_detection.py` and `tests/agent/test_progress.py`.

**Other options.** Not built: streaming these requests would need a second assembler per API, and the reply could differ from the
engine's own (engines-3).

**Cost.** These requests, and up to 1.2 s more to notice a hang that directly follows such a silence.
