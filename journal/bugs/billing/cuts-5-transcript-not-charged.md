# Three gaps in the accounting of reconnects (cuts-5, cuts-6, cuts-7)

**Found.** An independent model tester found them while attacking the fixes of [billing-9](billing-9-forged-transcript-lowers-bill.md) and [billing-17](billing-17-reconnect-charged-again.md).

**cuts-5: a transcript's text was not charged to the key's limit.** A key with 1,000 tokens per minute had 200,000 read, as ten transcripts that each claimed one token. They were billed, but a continuation charged only its output.
It now also charges the prompt tokens that the request's own prompt cannot explain. The cursor is issued before the engine counts that prompt, so the bound is one token per byte of it.
Without an engine's count, as after a cancellation in the prefill, the transcript's size beyond 96 bytes per claimed token stands for that text. Charging the whole difference from the estimate would charge honest dense prompts twice.
Tokens that a transcript does claim stay uncharged, since earlier exchanges may have paid for them. They are billed as output.

**cuts-6: a stream whose cancellation reached another worker first was recorded as `failed`.** Only its own client can supersede an exchange, so that outcome is now `cancelled`.

**cuts-7: the record of a cancellation had no `tenant` if `user` exceeded 256 characters.** The new record read only the cursor, which omits such a field. The body is now parsed, as for a reconnect.

**Tests.** In `tests/router/dispatch/test_token_accounting.py`: `test_text_that_a_transcript_does_not_count_is_charged`, `test_exchange_that_its_client_supersedes_is_recorded_as_cancelled`, and the long `user` in `test_cancellation_records_the_output_that_a_killed_router_had_sent`.
