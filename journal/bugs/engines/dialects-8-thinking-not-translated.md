# `thinking` did not decide whether the model thinks (dialects-8)

**Found by.** An independent model tester.

**How it showed.** On a mock of vLLM with a template that reasons only on request, `enabled` gave no thinking, and `disabled` with an effort gave some.
Without a reasoning parser, every request with `budget_tokens` got a 400.

**Cause.** The translation never set `enable_thinking: true`, and always sent the effort and the budget. vLLM takes an effort for a request to reason.

**Fix.** Two probes measure whether the server accepts the template's switch, whether that yields parsed reasoning, and whether it accepts a budget.
`enabled` sets the switch only if it yields parsed reasoning, since otherwise the reasoning would arrive as the answer's text. `disabled` clears it and omits the effort.

**Rejected.** Setting the switch always: Mistral's tokenizers refuse `chat_template_kwargs`, and Claude Code sends `thinking` in every request.

**Cost.** Two requests of three tokens at an agent's start. Clients that send `thinking` now get the reasoning that they ask for, and its tokens.

**Test.** `tests/agent/http_engine/test_messages.py`, `test_thinking_decides_whether_the_model_reasons`. 5 of its 6 cases failed before. No real vLLM ran.
