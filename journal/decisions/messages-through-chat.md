# Serving /v1/messages as a chat

## Problem

[The first design](messages-and-responses.md) passed this API to the engine's own endpoint. All three engines implement it as a wrapper around their chat
handler, and each wrapper loses something that the agent needs:

| Engine | What its wrapper loses | Effect |
| --- | --- | --- |
| SGLang 1.0.2 | An abort becomes `end_turn` | A truncated answer was complete (answers-8). |
| vLLM 0.32 | `continue_final_message`, token IDs | No stream could resume. |
| llama.cpp 9222 | `cache_prompt`, `seed` | [Keys could not be isolated](cache-isolation.md), and nothing could be replayed. |

## Options

| Option | Verdict |
| --- | --- |
| Translate only on SGLang and vLLM, as first planned | llama.cpp's leak ruled it out. It would also have kept two implementations. |
| A second output format inside `Answer` | One JSON decode fewer per flush, but the streams and whole replies that pass through unread would need their own translation. Not built. |
| **An adapter around the generation, on every engine** | Chosen. It translates the request, and then the chat's events or reply. Holding, verifying, replaying and billing exist once. |

The adapter needs no transcript of its own. It opens the message with the first output, and closes a block only when the next opens. So its state is the
sequence of labels in the chat's transcript. The typed relay now serves only `/v1/responses`, so its base class and its Messages dialect are deleted.

A router may take a stream's output after the agent has finished it. The adapter therefore translates pending output before the end; otherwise a
block would close before it opens (`test_output_that_is_taken_only_after_the_end_still_comes_first`).

## Choices in the translation

- Only known fields are copied. In a chat, `n`, `logprobs` or `n_predict` would have an effect that they never had on this API.
- Later system messages become user text. vLLM merges them into the first one under templates that require it, which empties the prefix cache on each turn.
- A part without an equivalent is a 400 that names it. The engines variously drop it, or run it (SGLang's web tools).
- In a whole reply, SGLang's wrapper turns invalid arguments into `{}`, which a client would run. Ours is a 502.

## Costs

- Prompts can differ from the engine's own translation: text blocks are joined by a newline, and deferred tools are declared at once.
- llama.cpp's wrapper named the stop string that matched. Its chat endpoint does not.
- The transcripts of this API changed. A stream that moves between a replica of 0.3.0 and a later one ends with an explicit error.
- About 500 lines must follow Anthropic's API.
