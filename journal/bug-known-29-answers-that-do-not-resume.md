# Some answers end with an error when their replica is lost (known-29, open)

**Found by.** The project's own journal and documents.

**How it showed.** Streams with `n` above 1, `logprobs`, `echo` or several prompts, and /v1/messages on vLLM, end with
`replica_failed`. So do streams whose revision has no replica left.

**Cause.** The transcript describes one message of text. vLLM's /v1/messages opens a new turn after a trailing assistant message.
Other weights would not continue the same answer.

**Fix.** None. These streams end with an explicit error, and no longer deliver a tool call first (engines-5). A single prompt in
an array now resumes (engines-13).

**Test.** `tests/http_engine/test_fidelity.py`, `test_stream_with_several_choices_or_log_probabilities_resumes`, which is expected
to fail.

**Other options.** Not attempted: a transcript and a request per choice, with corrected offsets of log probabilities. It is
possible, but a new feature.

**Cost.** The client must retry.
