# A removed key stayed valid while the keys file kept changing

**Found.** An independent model tester found it. Beside five appends per second, the key worked for all 20 s observed.

**Cause.** A change applied only when two reads of the whole file were equal.

**Fix.** Each key changes once two consecutive reads, 0.3 s apart, agree about that key.

**Test.** `test_key_changes_once_two_reads_agree_about_it` in `tests/router/test_api_keys.py`. In the tester's case the key now
lasted 0.4 s.

**Cost.** The file is read every 0.3 s instead of 0.5 s.
