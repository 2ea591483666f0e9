# Streams with `stop` did not resume on some vLLM servers (engines-11)

**Found by.** An independent model tester.

**How it showed.** A cut ended the stream with `replica_failed` on a base model, and on vLLM 0.36 without
`--enable-prompt-token-ids`.

**Cause.** Support for `include_stop_str_in_output` was inferred from a probe of another feature, through chats.

**Fix.** It has its own probe. The manual names the option, which reasoning still needs.

**Test.** `tests/http_engine/test_fidelity.py`, `test_single_prompt_of_a_base_model_resumes_in_every_form`.

**Cost.** Two short requests at the start.
