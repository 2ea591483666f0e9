# A parser that triggers on an unprobed character could corrupt a continuation (carried-8, partly fixed)

**Found by.** An independent model tester, from [the limits of the parser probes](../../decisions/parser-probes.md#limits).

**How it showed.** Only with a mock, whose parser takes a leading `(` for a call and drops a leading `#`. After a cut, `So write(run) for it` completed with a call, and `C#` lost its `#`.
We searched the tool parsers of vLLM 0.32 and SGLang 1.0.2 for tests of the output's start, and found none on a character that the probes lack.

**Cause.** The probes try six first characters, and a parser that passed them was trusted with every other.

**Fix.** Where the server reports token IDs, the agent holds a continuation's events up to its first visible text or call, and detokenizes them. The text must be what the tokens spell.
A call must begin with a character that the parser lets through as text. If the probes have not tried that character, the agent tries it then.

**Rejected.** Refusing every call that begins with an unprobed character: MiniMax-M3's markup begins with `]`. Probing all punctuation at the start: 28 more probes would still be a fixed set, and each
inconclusive one would mark an ordinary parser as unsafe.

**What remains.** `/v1/responses` has no token IDs before its end, and other servers' IDs are unproven. They still rest on the probes. That case of the test is expected to fail.

**Cost.** One request each to `/tokenize` and `/detokenize` per continuation of content on vLLM.

**Test.** `tests/agent/http_engine/test_opening_gate.py`, `test_parser_that_triggers_on_an_unprobed_character_changes_no_answer`.
