# A keys file that could not be read revoked every key (adopter-2, reported-10)

**Found.** Two independent model testers found it: one copied the file as root, as the manual said, and one used up the router's descriptors. Valid keys got 401, which no SDK retries.

**Cause.** Any `OSError` counted as an empty file.

**Fix.** A missing file still revokes. After a lasting error, such as `EACCES`, the router has no keys, is unready, and answers 503. Any other error keeps the keys, and shows in the status.

**Not chosen.** Keeping the keys after `EACCES` too would leave a revoked key valid for as long as nobody reads the status.

**Test.** `test_valid_key_gets_401_only_if_the_file_is_gone` in `tests/router/auth/test_api_keys.py` failed before.
