# A long prompt hid a hang for minutes (streams-2, partly fixed)

**Found by.** An independent model tester.

**How it showed.** llama.cpp was stopped while it read a long prompt, or just before a cached turn arrived. Its streams stayed for
90 to 100 s. Without that prompt they left after 3 s.

**Cause.** A waiting prompt explained any silence for twice its whole cold prefill. Work reports could only extend that time.

**Fix.** Two equal steps in a prompt's progress events are full batches. After that, the prompt explains silence only for twice its
longest step since the engine's last token or work report. Other prompts get the time of the full batch with the longest context so
far, multiplied by how much longer their context is. The longest of these times applies, since any waiting prompt may
get the next batch. In the first original script, the streams now leave after about 6 s. In the second they left after 8.7, 10.2 and
11.3 s, so it often still misses its bound of 10 s. Two later runs took 11.2 and 11.7 s, and the control 3.4 s. A batch took 3.4 s on that
engine, so the prompt explained 9.1 s: two batches, times the growth of the context.

**Test.** `tests/agent/test_progress.py`, `test_hang_between_the_batches_of_a_long_prompt_is_noticed_after_a_few_of_their_durations`
and `test_prompt_that_arrives_after_a_hang_hides_it_for_a_batch_at_its_context`.

**Other options.** Bounding the silence by the last interval between any two reports would bring back known-12: short decoding
steps report work while a prompt is queued, and its first batch then takes far longer.

**What remains.** Only llama.cpp reports a prompt's progress, and only on chats and completions. On vLLM, or before a prompt has
filled two batches, the predicted time still applies. That has a test that is expected to fail.

**Cost.** A step that takes over twice as long as those batches, and over 1.2 s, counts as a hang until it ends. An image or a swap of
the prompt cache could take that long on a CPU, which was not tried.
