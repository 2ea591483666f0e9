# A call that a stop string or the token limit had cut was reported as a call (dialects-6, dialects-7)

**Found by.** An independent model tester.

**How it showed.** On llama.cpp, a stop sequence inside an argument gave a stream with `tool_use`, from which the SDK assembled a `delete` call without its `keep` argument
(dialects-6). On a mock of vLLM, `max_tokens` inside a call gave a whole reply with `tool_use` and valid JSON that lacked the last argument (dialects-7).

**Cause.** Servers report `tool_calls` whenever their parser has found the start of a call. Four paths passed that on, each with another part of the checks.

**Fix.** `http_engine/finish_reason.py` decides for assembled answers, relayed streams, whole replies and `/v1/responses`. `/v1/messages` translates its verdict.

| Evidence, for an answer with a call | Reported |
| --- | --- |
| The server names one of the request's stop strings, or the answer's token IDs end in one. | `stop` |
| The count reaches the limit or fills the context, and the last token is not known to end the turn. | `length` |
| The request has stop strings, the server names none, and some arguments are not JSON. | `stop` |

llama.cpp leaves the arguments open wherever a stop string cuts them: a match before the first argument gave `{`. A Messages stream with invalid arguments and no such
cause now ends with the error that its whole reply already had.

**Failed attempts.**

- llama.cpp's `verbose` would add `stopping_word` to a reply, but build 9222 ignores that field in a request.
- Without the last token, a whole call whose end-of-turn token was the last permitted one became `length`. The existing property test caught that. Streams with tools now ask for token IDs.
- The stream's error was first a rejection of the request. For a request without `max_tokens`, the agent took that for a rejection of its default limit, and streamed the text again. It now has its own type.

**Rejected.** Removing the cut call. OpenAI and Anthropic return it too, and a client needs it to see where the limit fell.

**Cost.** A whole call that is followed by a stop string has `stop` on vLLM, where it had `tool_calls`. On a server without token IDs other than llama.cpp,
a whole call that uses exactly the limit has `length`. With several choices and no token IDs, the limit cannot be checked.
On a server that names no stop string, a call with empty arguments counts as cut if the request has stop strings.

**Test.** `tests/agent/http_engine/test_finish_reason.py` holds each stream equal to its whole reply, for 120 seeds on each API and both kinds of server.
