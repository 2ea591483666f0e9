# A single prompt in an array was not resumed (engines-13)

**Found by.** An independent model tester.

**How it showed.** A cut of a completion whose prompt was `["text"]` or token IDs ended with `replica_failed`.

**Cause.** Every array counted as several prompts.

**Fix.** An array of one prompt is unwrapped. Token IDs are extended with those of the text so far, from `/tokenize`, if
`/detokenize` shows that they add exactly that text.

**Test.** `tests/http_engine/test_fidelity.py`, `test_single_prompt_of_a_base_model_resumes_in_every_form`.

**Cost.** Three tokenizer requests for such a resume.
