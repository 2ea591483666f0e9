# A replayed answer sent no SSE comment (streams-1)

**Found by.** An independent model tester.

**How it showed.** The client got no byte for the 15 s of a replay, so a read timeout ended a stream that was about to continue.

**Cause.** The agent reported an empty output for each repeated token, and routers send comments only to streams without output.

**Fix.** A repeated token counts as progress, as a withheld one does, and is no output.

**Test.** `tests/http_engine/test_sampler_state.py`, `test_replayed_prefix_is_progress_but_no_output`.

**Cost.** None.
