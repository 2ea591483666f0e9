# Any text that began with the billing header was dropped whole (dialects-3)

**Found by.** An independent model tester.

**How it showed.** A system string, a user message or a tool result that began with `x-anthropic-billing-header:` reached the engine empty, with status 200.

**Cause.** The rule was written for Claude Code's first system block, which holds only that header, but was applied to every text.
The router's estimate had the same rule on all APIs, so such text was free in admission and in rate limits.

**Fix.** One function, `remove_billing_header`, serves the router and the agent. It applies only to the start of a Messages request's `system`. It removes the header's
`name=value;` pairs, or else its line, so a gateway may join the blocks even without a newline. It reads at most 1,024 characters.

**Test.** `test_only_the_billing_header_of_the_system_prompt_is_removed` in `tests/agent/http_engine/test_messages.py`, and
`test_text_that_begins_with_the_billing_header_is_counted` in `tests/router/dispatch/test_request_fields.py`. Both failed before.
