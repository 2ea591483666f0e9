# A move off a slow replica failed a stream that would have completed (resumes-3)

**Found by.** An independent model tester, in the fix of known-13.

**How it showed.** A replica dropped to 60% of its speed. Its stream with a seed and `presence_penalty` moved, and ended with
`replica_failed` when the replay differed. So did one with `frequency_penalty`, on an engine that rejected `logit_bias`.

**Cause.** Routers knew only streams that resume and sealed ones. These may resume.

**Fix.** The agent says so in a new field of `Seal`. Such a stream is neither moved for slowness nor handed over early. Under notice,
one that needs a replay is accepted only if its token limit fits.

**Test.** `tests/router/test_resume.py`, `test_pinned_stream_leaves_a_lost_replica_but_not_a_slow_one`, and
`tests/http_engine/test_sampler_state.py`, `test_stream_whose_resume_may_fail_is_pinned`.

**Other options.** Sealing them would also fail the cuts that can be resumed.

**Cost.** These streams stay on a slow replica. A router of 0.2.0 ignores the field, and takes them for sealed.
