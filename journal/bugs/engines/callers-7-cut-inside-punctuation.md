# A cut after a token such as `><` lost the tag that followed (callers-7)

**Found by.** An independent model tester.

**How it showed.** With tools, `<td><b>x</b>` became `<td>x` after a cut, on llama.cpp and vLLM.

**Cause.** The parser sent `>` and held `<`. A model never writes `<` after a lone `>`, since it would have chosen the merged token.

**Fix.** On vLLM, callers-5's fix applies. Without token IDs, the agent cannot see such a split, so with tools it delivers punctuation
only with the next word. The original script now gives the same text at every cut on llama.cpp, as does its control.

**Test.** `tests/http_engine/test_split_tokens.py`.

**What remains.** Without tools, a parser of reasoning may split a token in the same way. That changes only the wording of reasoning.

**Cost.** With tools, punctuation is delayed (tokens-4). The full stop before a call arrives with the call.
