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

**Replay.** A stream with several choices, `logprobs` or another of these fields now resumes if it has temperature 0 or a seed. The
transcript holds a checksum of each event by choice, and the next engine must repeat those events. Nothing is held or split, so each
event keeps its log probabilities. A replay that differs is an error, as most will be on vLLM (known-13). On real llama.cpp under other load,
6 of 6 cuts gave the uncut answer. `test_event_replay.py` has the tests.

**Other options.** Not built: a transcript of text and a request per choice, which would also resume sampled streams. It is possible,
but a new feature.

**Cost.** The client must retry the others. A replayable stream now leaves a hung engine, and may then fail, where it used to wait for 8 s.
