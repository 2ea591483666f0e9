# Leads that suggested a wrong answer

Independent model testers ended their reports on engines, APIs and clients with leads that they had no time for. This is what each
gave. Tests are in `tests/http_engine`, in `test_fidelity.py` unless stated.

| Lead | Result | Evidence |
|---|---|---|
| Token IDs that already include the closing tag | Fixed | The case `closing tag in a reasoning event` |
| A cut between a stop string's match and the finish event | Fixed (engines-7) | `test_answer_that_a_stop_string_has_ended_inside_a_token_is_not_continued_from_there` |
| `n_indent`, `add_generation_prompt: false`, SGLang's `stop_regex` and `prefix` | Sealed | `test_answer_whose_continuation_the_engine_would_alter_is_sealed` |
| A prefill of two text parts | Replayed, or an explicit error | 4 of 4 cuts identical on real llama.cpp |
| A reasoning prefill under `reasoning_format: none`; SGLang's `return_meta_info` | Passed through unread | 2 of 2 cuts of the first identical on real llama.cpp, by a replay. The second by reading |
| SGLang's `no_stop_trim` | The agent holds the start of any stop string (engines-8) | By reading |
| A special token in text without a grammar | Fixed (engines-4) | `test_text_that_spells_a_special_token_never_returns_in_a_prompt` |
| A special token inside brackets | **A bug, fixed:** the outer brackets hid it | The case `special token in brackets` |
| `max_tokens: null` grows with each resume | Fixed (engines-14) | `test_completion_with_a_null_limit_gets_the_default` |
| llama.cpp's `--n-predict` under a small context | **A bug, fixed:** a response that it truncated was `completed`. Responses now always get a limit | Real llama.cpp; `test_default_limit_of_the_server_does_not_truncate_a_completed_response` |
| A server's own limit starts again after a cut | So it does on chats. The answer is a true continuation within the client's limit | Real llama.cpp with `--n-predict`: 2 of 2 were longer than the uncut answer |
| `n` on /v1/responses | **A bug, fixed:** llama.cpp interleaves two responses, so the agent now removes the field | Real llama.cpp; `test_response_is_never_requested_with_several_choices` |
| A prefix that tokenizes longer and overflows the context | Replayed, or an explicit error | By reading. On real llama.cpp, 2 of 2 cuts of an answer that fills the context were identical |
| A full context in mid-answer | Fixed (apis-6, streams-3) | Their tests |
| Cuts near the token limit | **A bug, fixed** (answers-7) | The property test |
| `function_call` and `refusal` deltas | 48 of 48 identical | An independent model tester's run |
| `engine.withhold: []` | 350 answers, each identical or an explicit error | An independent model tester's run |
| vLLM aborts a request that arrives during its shutdown | Fixed (apis-1) | `test_answer_that_a_shutdown_aborts_is_never_complete` |
| The last item of an incomplete response is `completed` | Fixed (apis-6) | `test_call_that_the_limit_or_the_context_truncates_is_incomplete` |
| Handover on a notice | Right on all four APIs | `test_handover.py`. On real llama.cpp and separate processes, 7 of 22 streams were handed over, at least one per API, and all 22 had the engine's own text and count. In a later run with 15 handovers, again on each API, all 118 valid answers had the whole text. Five with tools counted 2 more tokens: the parser trims the first space, and that test model then needs three tokens for the word |
| A server that hides truncation rejects the limit that the agent adds | **A bug, fixed:** the request is sent again without it | `test_limit_that_only_prevents_a_hidden_truncation_is_dropped_if_the_server_rejects_it` |
| SGLang reports an abort as `end_turn` on /v1/messages | **A bug, fixed** (answers-8) | Real SGLang |
| llama.cpp omits `message_start` if the first token is part of a character | Gone: the agent now composes that API's events | The omission on real llama.cpp |
| With `granite_thinking`, a cut after an event that ends the reasoning adds two newlines to the content | **A bug, [fixed](../../decisions/parser-probes.md)** | Seen once on real vLLM, and explained by its source. `test_cut_at_the_end_of_the_reasoning_adds_no_newline_to_the_content` |
| With `ernie45` and thinking disabled, a whole reply has as content what vLLM returns as reasoning | **A bug, [fixed](../../decisions/parser-probes.md)** | The probe finds it on real vLLM. `test_whole_reply_has_the_labels_that_the_engine_gives_it` |
| Harmony models | **A bug in a probe, fixed** (answers-9). Their streams are sealed | The source of vLLM and SGLang, and real llama.cpp |

## The tests of the fixes

The property test fails on ce442ee in all 24 combinations of server and API. Each fix of connectors-1 to connectors-10 was removed in
turn, and its test then failed. That of connectors-1 first needed another case.
