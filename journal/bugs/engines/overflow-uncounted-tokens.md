# An answer that left the overflow endpoint exceeded its token limit

**Found by.** A chance failure of `tests/end_to_end/test_overflow.py` on a starved host: an answer had 610 tokens instead of 600. The endpoint was a second service,
whose slow router merged several tokens into one event.

**Cause.** Without running counts, an agent counts an event as one token. A replica counted the prefix again only if its own engine lacked running counts.
That assumed one kind of engine for the whole answer. After an overflow endpoint without them, a replica with them trusted the low count.
It generated too many tokens, and billed the difference as prompt. Chats, completions and messages were affected. Responses always count their prefix again.

**Fix.** The first transcript entry of such an engine has `lacks_counts`, and any replica that reads it counts the prefix again. Agents of 0.3.0 ignore the field.
`tests/agent/overflow/test_engine.py` has six cases that failed before.

**Rejected.** Counting every prefix again would cost each resume two more requests to its engine.

**Remains.** The usage record of an answer that no replica continues still counts events.
