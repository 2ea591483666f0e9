# Random keys that resembled headings were ignored

**Found.** An independent model tester found it, as a regression of [the rule for
headings](operations-lead-heading-as-key.md). A GUID in braces got 401.

**Cause.** The rule looked only at the punctuation around a word.

**Fix.** A word that changes over four times between digits, lower case and upper case is never a heading.

**Test.** `test_random_keys_are_not_headings` in `tests/router/test_api_keys.py`.

**Cost.** None.
