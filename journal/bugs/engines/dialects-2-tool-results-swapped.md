# Results of parallel calls reached the model under the wrong calls (dialects-2)

**Found by.** An independent model tester.

**How it showed.** With results in another order than their calls, the model reported "a.txt is lemon, b.txt is apple" for the reverse, 6 of 6 times.
Claude Code sends results in the order in which its tools finish.

**Cause.** The API pairs by `tool_use_id`, but most chat templates render no IDs, so the model sees only positions. The translation kept the order of the blocks.

**Fix.** Results are sorted by their calls. Their images, which a chat's tool message cannot hold, follow with the number of their call.
A missing or extra result would shift the positions too, so it gets a 400, as from Anthropic.
Chats and `/v1/responses` have the same fault on every engine, so their results are sorted too.

**Rejected.** Writing the ID into each result's text: the calls show no ID either.

**Cost.** A client that answers only some of a turn's calls now gets a 400. With 100 results, reading a chat's fields took 0.42 to 0.64 ms instead of 0.16 to 0.20 ms,
and the translation 1.2 to 1.9 ms instead of 0.9 to 1.0 ms (three alternating runs on shared cores).

**Test.** `tests/agent/http_engine/test_messages.py`, `test_results_and_their_images_have_the_order_of_the_calls`. It failed before.
