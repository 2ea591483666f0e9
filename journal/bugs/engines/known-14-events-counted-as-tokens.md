# After a resume, an event counted as one token (known-14)

**Found by.** The project's own journal and documents.

**How it showed.** Usage was too low, and the token limit could be exceeded, on /v1/messages, /v1/responses and servers without
running counts.

**Cause.** Their events have no counts.

**Fix.** Before continuing, the agent takes the difference of the engine's prompt counts with and without the prefix, from two
one-token requests. It does the same if the last event had several tokens, of which some may not have been delivered. The
continuation that once wrote past the end of the uncut answer is of the kind in known-13: recorded again in float32, 4 of 4 are
identical. For `completed` at the limit, see apis-6.

**Test.** `tests/http_engine/test_fidelity.py`, `test_usage_and_limit_count_tokens_where_events_have_no_counts`. The recorded
typed answers must now have exact usage.

**Cost.** Two short requests before such a resume, which without prefix caching are two prefills. The count is that of the text as
the next engine reads it, so it omits an empty reasoning block that the first one generated.
