# tokens-1: pause fails replayed stream

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** A pause of 3 s failed streams with `n` above 1, which used to outlast it.

**Cause.** The new replay moved them, and differed because vLLM had merged tokens.

**Fix.** The replay was reverted in 7785e9f.

**Test.** `test_repeatable_stream_that_passes_through_is_neither_moved_nor_replayed`.

[That fix's entry](known-29-answers-that-do-not-resume.md) has the costs and earlier attempts.
