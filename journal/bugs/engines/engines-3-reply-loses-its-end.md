# A non-streaming reply lost the end of the engine's text (engines-3)

**Found by.** An independent model tester.

**How it showed.** With `stop: ["human:"]` and one token, llama.cpp replies ` fifth`, and the client got an empty text. With
`n_indent`, it got a line too many.

**Cause.** The agent assembled the reply from a stream. At the token limit, llama.cpp's stream omits text that could begin a stop
string, while its whole reply has it.

**Fix.** A probe finds servers that do this. Their non-streaming requests with `stop` pass through whole. So do, on any server,
requests with `n_indent`, `t_max_predict_ms`, `stop_regex`, `return_meta_info` or `return_prompt_token_ids`.

**Test.** `tests/http_engine/test_fidelity.py`, `test_chat_equals_the_engines_own_after_any_cut`, and its random answers.

**Other options.** Not built: matching stop strings in the agent would miss those in markup that the parser removes, and could not
stop the engine at the exact token.

**Cost.** Such a non-streaming answer starts again after a cut, and a stream with one of those fields ends with an error.
