# A non-streaming reply repeated the assistant prefill (dialects-1)

**Found by.** An independent model tester.

**How it showed.** On llama.cpp, `/v1/messages` with the prefill `{"capital":` returned the prefill and its continuation, 6 of 6 times. Streams were right.

**Cause.** llama.cpp's whole reply includes the message that it continues, even under `echo: false`. The agent passed such a reply through, so that a chat equals
the engine's own, and the translation kept the echo. A server whose streams echo the prefill had the same fault in streams.

**Fix.** A prefilled chat with `echo: false`, which is what the translation sends, is assembled from a stream. It can now resume too.
Where an echo remains, the translation removes it: on a server whose streams echo, and in llama.cpp's whole reply to a request with stop strings.

On real llama.cpp, 20 requests with whitespace, tags and thinking in the prefill were compared with their streams. Two had a stray thinking block, because the template
adds a newline to the reasoning. So all reasoning before the echo of a prefill's text counts as echo.

**Rejected.** Removing the prefill from any reply that begins with it: a model may really repeat it, as after the prefill `-`.
Assembling requests with stop strings from a stream too: at the token limit, llama.cpp's stream omits text that could begin a stop string.

**Test.** `tests/agent/http_engine/test_messages.py`, `test_answer_never_repeats_the_prefill`. 6 of its 8 cases failed before.
