# core-6: a live stream was silent for up to 8.6 s across resumes

**Found.** An independent model tester resumed streams while their tool calls were withheld. 49 of 555 were silent for over 5.5 s, although a comment is promised every 5 s.

**Cause.** An agent announces a withheld first token with an empty output. The router took that for activity, so each resume made the stream miss a round of comments.

**Fix.** A stream counts as silent if its link has given it no bytes since the previous round. [The output count](transport-1-tokens-dropped-from-other-streams.md) already has that number, so the token path does nothing more.

**Test.** `test_withheld_stream_gets_a_comment_every_5_s_across_resumes` in `tests/router/dispatch/test_keep_alives.py`.
Its first version also passed without the fix, because it counted writes of no bytes. The tester's script passes.
