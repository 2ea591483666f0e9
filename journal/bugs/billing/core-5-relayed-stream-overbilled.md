# An unfinished relayed stream was billed several times its tokens

**Found.** An independent model tester closed a Cyrillic chat with `logprobs` after 92 tokens. The record had 317 to 329, above `max_tokens`.

**Cause.** `OpaqueRelay` billed with the estimate that is meant for the engine's speed, which takes each letter outside ASCII for a token.

**Fix.** It asks for running counts, as `StreamRelay` does, and hides them from a client that did not ask. The count is the larger of the highest running count and the number of deltas.

**Wrong first version.** It summed the running counts per choice. The tester's mock reports the total of all choices in each event, which that version would have billed `n` times. The maximum is right for both conventions, or too low.
It is too low only for several choices, counts per choice and several tokens per event together.

**Cost.** Each event now has a `usage` to parse: 5.6, 7.9 and 5.4 µs per event before, and 7.2, 8.2 and 7.3 µs after, in alternating runs on shared cores. Only opaque streams pay it.

**Test.** The kinds with `logprobs` and two choices in `test_plain_stream_is_billed_and_charged_what_it_received`, in `tests/router/dispatch/test_token_accounting.py`. They failed before.
