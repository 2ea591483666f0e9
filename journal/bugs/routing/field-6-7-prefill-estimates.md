# Wrong prefill estimates (field-6 and field-7)

**Found by.** An independent model tester. In both, a burst of prompts queued past the TTFT target.

**field-6.** `suffix`, `reasoning_content` and `documents` did not count as prompt. Neither did legacy functions, names, refusals, text documents, template options and schemas, nor `content` beside `text`. All count now.
Counting the whole body was rejected, since escapes and images would overstate it several times. Template options follow the first user message, so that a change between turns keeps the conversation's key.
A template that drops earlier reasoning makes the estimate too high, which the observed rate absorbs.

**field-7.** The rate at an engine's start was the difference of two timings, so one late baseline multiplied it. Each of four lengths is now timed twice, the faster attempt counts, and the lowest resulting rate is used.
It costs up to four more probes at each start.

**Tests.** `test_every_field_that_an_engine_renders_counts_once_as_prompt` and `tests/agent/http_engine/test_prefill_probe.py`.
