# Hidden reasoning looked like a stall (engines-12)

**Found by.** An independent model tester.

**How it showed.** With `include_reasoning: false`, one answer was generated four times, and 4 to 19 of 40 requests failed on a
nearly idle fleet.

**Cause.** vLLM then sends no event for a reasoning token.

**Fix.** The agent asks for the reasoning and drops it, so it counts as progress and its token IDs serve a resume. Streams that
the agent does not compose, and those with `stream_reasoning: false`, may be silent.

**Test.** `tests/http_engine/test_fidelity.py`, `test_hidden_reasoning_counts_as_progress_and_resumes`.

**Cost.** The option now also takes effect on servers that ignore it.
