# A client's transcript could lower or erase its bill (billing-9, carried-5)

**Found.** An independent model tester presented a completed answer's cursor after its replica was gone, with the transcript `[400,"a",[],-400]`. The bill fell from 1,006 + 400 tokens to nothing.
carried-5 was known: of several continuations under one `id`, only the last was billed. The design review added that a continuation which is cancelled was billed for its larger part (cell C), and that a `.cancel` left no record (cell D).

**Cause.** At the token limit, the agent took the prompt's count from the client. And the bill took one record per `id`, although a continuation is new work from text that the client chooses.
That needs no fault: a client that stays away for 3 s makes its replica drop the answer.

**Fix.**

- The prompt's count is always an engine's. A transcript with more tokens than bytes is refused.
- The transcript's tokens count as output, and no longer as prompt. A client that overstates them pays for them. One that understates them meets its earlier record.
- Records have `continuation_id`, `sent_tokens` and `is_prompt_estimate`. If a response has a continuation, no count of its bill is lower than a record proves, and the output is at least the sum over all continuations but the largest. Records without these fields give the totals that they gave.
- A second continuation is refused while the key has no token left.
- A `.cancel` gets the count of what the replica had sent to a worker that has not confirmed it, and records that.

**Options not chosen.** By reasoning.

| Option | Why not |
| --- | --- |
| Rank records by their total tokens | A continuation turns output into cheaper prompt tokens at the same total. And an unfinished record's prompt may be an estimate that exceeds the true one. |
| Bill the sum over all continuations | An honest client would pay for what a failure lost in transit, so its bill would differ from its `usage`. |
| Sign each record of the transcript | A MAC per flush on the token path. A client can still present an earlier part. |
| Have the engine count the client's text | Two more prefills per continuation, just when a region has failed. They would also inflate `cached_tokens`. |

**What remains.** A client can discard the output of one answer per response, and pay only for the longer one. No router can tell that from output that was lost in transit. The key's limit is charged for both.

**Failed run.** With the transcript counted as output, the simulator's judge found 6 or 14 prompt tokens instead of 2. The simulated engine writes 5 bytes per token but read 4, so it reported a continued answer as 25% longer. It now reports it as the tokens that were generated.
A real tokenizer or template can differ by a few tokens too, which count as prompt.

**A bug in the first fix (cuts-3).** An independent model tester ran new routers with agents of 0.4.0, which count the client's text as prompt. The bill took the continuation's prompt and the first exchange's output: 249 tokens for a usage of 151.
Output that the bill adds now leaves the prompt, down to the first exchange's count. Correcting the record at the router would have missed the record of a receipt, which has no transcript.
`test_text_that_an_earlier_release_counts_as_prompt_is_billed_once` in `tests/router/telemetry/test_usage_files.py` failed before.

**Cost.** Three more fields, about 70 bytes per record. A record took 2.1, 2.3 and 3.4 µs before, and 2.9, 3.1 and 3.6 µs after, in alternating runs on shared cores.

**Tests.** `test_forged_transcript_lowers_no_count_of_the_bill`, `test_repeated_continuations_are_billed_and_charged` and `test_cancellation_records_the_output_that_a_killed_router_had_sent` in `tests/router/dispatch/test_token_accounting.py` failed before.
`test_chain_of_continuations_ends_at_the_keys_limit` is beside them. Four earlier tests asserted that the client's text counts as prompt, and now assert the uncut answer's usage.
