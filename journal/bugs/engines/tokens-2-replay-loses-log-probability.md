# tokens-2: replay loses log probability

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** A complete answer lacked one token's ID and log probability.

**Cause.** The new replay's checksum covered only text.

**Fix.** The replay was reverted in 7785e9f.

**Test.** `test_repeatable_stream_that_passes_through_is_neither_moved_nor_replayed`.

[That fix's entry](known-29-answers-that-do-not-resume.md) has the costs and earlier attempts.
