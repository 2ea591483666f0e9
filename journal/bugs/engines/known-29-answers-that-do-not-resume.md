# Some answers end with an error when their replica is lost (known-29, open)

**Found by.** The project's own journal and documents.

**How it showed.** Streams with `n` above 1, `logprobs`, `echo` or several prompts, and /v1/messages on vLLM, end with
`replica_failed`. So do streams whose revision has no replica left, and on vLLM sampled ones with `presence_penalty` (known-13).

**Cause.** The transcript describes one message of text. vLLM's /v1/messages opens a new turn after a trailing assistant message.
Other weights would not continue the same answer.

**Fix.** These streams end with an explicit error, and no longer deliver a tool call first (engines-5). A single prompt in an array
resumes (engines-13). A replica under notice takes such a stream only if it can finish it (connectors-7).

**Test.** `tests/http_engine/test_fidelity.py`, `test_stream_with_several_choices_or_log_probabilities_resumes`, and
`tests/http_engine/test_sampler_state.py`, `test_sampled_stream_with_a_presence_penalty_resumes`. Both are expected to fail.

**Failed attempt.** Chats with `logprobs` were sent through the ordinary resume on real llama.cpp. All 4 cuts gave the right text,
but 2 answers lacked the log probability of their last token, which the agent had held as whitespace. Held, split, withheld and
replayed events would each have to carry their entries, with or without a cut. The attempt turned an explicit error into a wrong
answer, and was undone.

**Second failed attempt.** Streams with several choices or `logprobs`, and temperature 0 or a seed, were replayed. The transcript held a
checksum of each event by choice, and the next engine had to repeat those events. On real llama.cpp, 6 of 6 cuts gave the uncut answer.
An independent model tester then found two regressions on vLLM, which merges tokens into events differently each time:

- tokens-1: a pause of 3 s now moved such a stream, whose replay then differed. Before, it had waited and completed.
- tokens-2: an event that was merged with a token without text had the same checksum. The client got 8 of 9 token IDs and log
  probabilities, marked complete.

Both were worse than the explicit error, so the change was undone. `test_repeatable_stream_that_passes_through_is_neither_moved_nor_replayed`
guards against them. Another attempt must compare tokens instead of events, and move a stream only once its stall has timed out.

**Other options.** Not built: a transcript and a request per choice. It is possible, but a new feature.

**Cost.** The client must retry.
