# On llama.cpp, an output format disabled all tools (endings-1)

**Found by.** An independent model tester, in the fix of adopter-7.

**How it showed.** `/v1/responses` with tools and `text.format`, as `codex exec --output-schema` sends in every turn, completed with an invented final answer
and no call, 9 of 9 times.

**Cause.** llama.cpp's grammar for a schema replaces that for calls. The fix of adopter-7 made it apply the schema. Chats and messages with a schema and tools
had the fault before.

**Fix.** Such a request is first generated without its format, and withheld whole. If that draft has a call, it is the answer. Otherwise the request runs with the format.
Only that second answer has a transcript, so a resume knows which of the two to run.

| Rejected | Why |
| --- | --- |
| A 400 for the pair | Codex with an output schema would not work at all. |
| Omit the format whenever there are tools | That is adopter-7 again for every final answer. |
| Stop the draft at its first text | Models often write a sentence before a call. |

**Cost.** A final answer is generated twice, and billed once. The client gets only comments during the draft, so Codex's idle timeout applies to it.

**Test.** `tests/agent/http_engine/test_call_draft.py`. Its 6 cases with a call failed before.
