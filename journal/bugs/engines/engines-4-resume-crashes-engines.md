# A resume crashed two more engines (engines-4)

**Found by.** An independent model tester.

**How it showed.** A JSON answer that spelled `<|endoftext|>` was cut, and its continuation aborted two healthy llama.cpp servers.

**Cause.** A continuation returns generated text as a prompt, in which servers parse special tokens. llama.cpp gives them to the
grammar and aborts. Without a grammar, the model sees the end of a turn inside its answer.

**Fix.** Before continuing from text that has tags, the agent asks `/tokenize` whether one is special. Where the server does not
say, the form `<|name|>` decides. Such a chat or completion is replayed: generated again from its start, and delivered only beyond
what the client has. If the replay differs, or on the other two APIs, the stream ends with an error. vLLM's token IDs are not
affected.

**Test.** `tests/http_engine/test_fidelity.py`, `test_text_that_spells_a_special_token_never_returns_in_a_prompt`. In the original
script, one engine exits and the answer completes.

**Other options.** Not built: withholding structured output on llama.cpp would not cover answers without a grammar.

**Cost.** A sampled stream that spells a special token rarely survives a cut. A resume after any tag costs two `/tokenize`
requests.
