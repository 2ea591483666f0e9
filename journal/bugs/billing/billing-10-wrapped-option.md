# A wrapped or repeated line widened a key (billing-10, billing-18)

**Found.** An independent model tester wrapped `geography=europe` in four spellings, and each time the key was served elsewhere. A second line `KEY geography=us` removed the key's name and rate limit.

**Cause.** Only an exact option as the first word counted as wrapped. Of repeated lines, only the geographies were merged.

**Fix.** A line without a key revokes the previous key if it names a limit in any spelling, or has any `NAME=VALUE`. Repeated lines combine all restrictions.
Not every invalid line revokes the previous key, because a stray `Team Alpha` would then lock a customer out.

**Cost.** A key of the form `letters=text` is no longer valid. Base64's trailing `=` is unaffected.

**Not fixed, by reasoning.** A copy that stalls for 0.6 s between two lines of one key grants the first line alone. Those bytes are a valid file that an operator could have meant, so only an atomic copy helps.
Of 23 variants of a keys file as editors save it, 19 gave the same keys and 4 a message. None widened a key.

**Tests.** `test_mistyped_limit_revokes_its_key` and `test_lines_of_one_key_combine_their_options` in `tests/router/auth/test_api_keys.py` failed before.
