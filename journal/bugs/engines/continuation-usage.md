# A move after a continuation from the client's text changed its usage

**Found.** By reading the simulator's judge, which seemed likely to report wrong usage for such a stream.

**Cause.** The judge was right. The last engine's prompt count, less the moved tokens, can differ from what the first continuation read.
`cached_tokens` was the last engine's too. So a move could raise the bill, or report more cached tokens than prompt tokens.

**Fix.** The first entry after the client's text has both counts, and later replicas report them.
If the cached count was lost with its engine, the last engine's applies, up to `prompt_tokens`.

**Tests.** `test_move_after_a_continuation_does_not_change_its_bill`, and `tests/router/dispatch/test_continuation_usage.py`, which also runs the judge on real answers.
