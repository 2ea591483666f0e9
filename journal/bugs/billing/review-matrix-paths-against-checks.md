# Cells A, B and E of the design review's matrix

**Found.** An independent model reviewer compared each path of a request with each check, by reading. Cells C and D are in [billing-9](billing-9-forged-transcript-lowers-bill.md).

**A: a removed key's prompts were still warmed on other replicas, for up to 600 s.** A worker now discards them at its next tick. The key's open streams still finish, as `keys remove` promises.
Test: `test_removed_key_leaves_no_prompt_for_warming` in `tests/router/balancing/test_placement.py` failed before.

**B: reconnects, receipts and cancellations have no request limit.** That stays, since refusing one would lose an admitted answer. But a chain of continuations could generate without any limit, and now ends when the key has no token left.

**E: any rejection lifted `limits.max_tokens`.** An agent repeats a request without its default limit, because vLLM rejects a limit that exceeds the rest of the context. It now does so only after the rejection has repeated, and never if `min_tokens` exceeds the limit.
Reading the error's text was rejected, since a changed wording would refuse valid long prompts. So was `estimate_max_prompt_tokens`, which is no upper bound. The cost is one more rejected request to the engine.
Test: `tests/agent/http_engine/test_default_limit.py` failed before.

**Two leads of a billing tester.** A token count now has the rate limit headers. A stream whose commit fails is recorded as `failed` instead of `refused`, and a limited continuation as `limited`.
