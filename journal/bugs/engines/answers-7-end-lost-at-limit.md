# An answer at its token limit could lose its last characters (answers-7)

**Found by.** The property test, run with 1,200 other seeds.

**How it showed.** With several tokens per event, in a few of the scripted servers' chats. After a cut that followed the
last event, the text lacked its final `:\n`. Without a cut, a non-streaming reply lacked the opening tag of a call, which vLLM's own
reply has as text.

**Cause.** In both, the last event's tokens included some whose text was still held, by the agent or by the engine's parser. The
first prefix was taken to be at its limit before those tokens were withdrawn. The second answer was taken to end in plain text.

**Fix.** Tokens are withdrawn before the limit is checked. A truncated non-streaming answer with tools whose last event has several
tokens is requested whole (connectors-4).

**Test.** `tests/http_engine/test_fidelity.py`, the case `held end of the event that reaches the limit`, and
`test_whole_reply_that_ends_inside_a_call_is_the_engines_own`.

**Cost.** The second kind is generated twice.
