# `reasoning_format: none` prevented resumes where it has no effect (parsers-3, partly fixed)

**Found by.** An independent model tester, as a regression of the fix of sdks-6.

**How it showed.** On llama.cpp, any cut ended a stream of /v1/messages or /v1/responses with that field, even for a model that never reasons.

**Cause.** The agent read only the field.

**Fix.** It counts only if the probes found reasoning, and never on /v1/messages, where llama.cpp ignores it.

**Test.** `tests/http_engine/test_fidelity.py`, `test_reasoning_format_without_an_effect_does_not_prevent_a_resume`.

**Cost.** It still counts with `enable_thinking: false`, since a template may ignore that. That has a test that is expected to fail.
