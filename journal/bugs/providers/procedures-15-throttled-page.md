# procedures-15: one throttled page discarded a listing

An independent model tester found it on ce442ee. With four pages and a burst of three calls, an untracked machine had no record
after 100 s.

**Cause.** Each listing began again at the first page, and spent the rate limit before the last.

**Fix.** Both providers repeat a throttled later page for about 8 s, and then return the earlier pages as an incomplete listing,
which the sweep uses and status names.

**Test.** tests/providers/test_paging.py.

**Cost.** None.
