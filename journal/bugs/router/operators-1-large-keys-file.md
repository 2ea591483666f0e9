# A large API keys file delayed revocations, stalled streams and ended workers

**Found.** An independent model tester found it. With 100,000 keys a change took 2.3 s and stalled all streams for 0.6 s. With 2 million,
every worker exited at its start.

**Cause.** The main process parsed the whole file every 0.3 s on its event loop, and sent all keys in one frame. Each worker hashed them all again.

**Fix.** A thread compares the file with its last content, and parses only the lines between the common start and end. Workers get differences of
at most 2,000 keys per frame, and hash a key when it is used.

Another model tester then copied such a file in place (reloads-1). A read in mid-copy looked like the removal of the rest, which was parsed twice, and 500,000 keys took up to 17 s.
A read is now skipped while the file is much shorter than before and its size is still changing. The same script takes 0.4 to 0.6 s. Removing over 16 KiB of keys takes one more read.

**Test.** `test_edit_of_a_large_file_parses_and_sends_little` and `test_reload_after_any_edits_equals_a_first_read` in `tests/router/test_api_keys.py`.

**Cost.** A request hashes its key. A change of a key's tier takes two reads, as its removal does.

An invalid line used to force a parse of the whole file, which took about 5 s for 500,000 keys. The numbers of invalid lines are now shifted by the edit instead.

**Open.** The whole file is still parsed when a key near the edit is listed twice, or when both of its ends change. The latter is expected to fail.

**Failed streams.** In one tester's run, 2 of 232 streams failed during a change, and its records are gone. 3,008 streams then ran during seven kinds of change,
in files of 10 and 500,000 keys. Only a copy in place that took 2 s failed any: 88 got 401. A key that is missing for 0.6 s cannot be told from a revoked one, so replace the file atomically.
