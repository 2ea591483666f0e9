# A probe could take Harmony's raw output for a continuation (answers-9)

**Found by.** Following an independent model tester's lead through the source of vLLM 0.36. No gpt-oss model was available.

**How it showed.** On a mock of that parser, with a model that answers the probe without reasoning, a cut answer was continued from
its token IDs, and the rest of its reasoning arrived as content.

**Cause.** vLLM's Harmony parser starts in a message's header, whatever the prompt ends in. It holds a continuation, and sends it as raw
content at the end. The probe asked for one token, so that looked like a continuation of content. If the probe's answer begins with
reasoning, as gpt-oss's own do, the labels differ and the probe was right.

**Fix.** If the probe's content follows hidden tokens, a continuation of three tokens must not be held until its end.

**Other servers.** vLLM ignores `continue_final_message` for Harmony, and llama.cpp adds a header of three tokens, so neither passes
the probe of text. SGLang appends the text without a header and drops the reasoning, so its streams are sealed at the first reasoning.
An answer there that has no reasoning would be continued without its header.

**Test.** `tests/http_engine/test_harmony.py`.

**Cost.** One more request at the start, on some servers.
