# A resume after `<<` corrupted the text (engines-7)

**Found by.** An independent model tester.

**How it showed.** `cout << 4` became `cout <<> 4`, marked complete.

**Cause.** llama.cpp's parser holds a last `<` as a possible tag. The client's text therefore ended inside a token, and the next
server sent the prefix's own last `<` again.

**Fix.** On all APIs with a parser, text that ends in a possible start of markup waits: `<`, `[` or `{`, followed by characters of
a name. Two more ways to end inside a token came from a lead and from the property test. Text before a stop string waits for the
next token, since the engine may already have ended the answer there. And punctuation is not split from its newline, unless the
template trims whitespace.

**Test.** `tests/http_engine/test_fidelity.py`, `test_chat_equals_the_engines_own_after_any_cut`, and its random answers.

**Other options.** The first version split `:\n` to hold only its newline. It passed 120 random answers per server and API, and
failed within 2,500.

**Cost.** Such text arrives a few tokens later. With `stop` on llama.cpp, all text arrives one token later.
