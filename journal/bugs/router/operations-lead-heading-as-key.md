# A separator or heading in the keys file was a valid key

**Found.** An independent model tester noted it as a lead. `--------------------` and `[production-clients]` authenticated
clients.

Another confirmed it as procedures-13.

**Cause.** Any word of 16 ASCII characters was a key. In a token file, such a first line became the token.

**Fix.** The keys file ignores such lines, so that a router with one still starts. A token file is refused with the line's number,
since skipping the line would silently change the token. A bare word such as `production-clients` cannot be told from a key.

**Test.** `test_separator_or_heading_is_not_a_secret` in `tests/router/test_api_keys.py`. Another test checks that none of 30,000
random keys is taken for a heading.

**Cost.** A key that looks like a heading stops working.
