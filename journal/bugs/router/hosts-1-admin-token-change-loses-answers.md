# hosts-1: changing the admin token failed finished answers

**Found.** An independent model tester followed the manual's steps behind HAProxy. About 40% of answers got `410 invalid_cursor` after their last token, while two routers had different tokens.

**Cause.** Cursors and receipts had one key, from the first line of the token file.

**Fix.** The first line encrypts, and every line decrypts. The same holds for the signatures of checkpoint backups. So a new token is first added everywhere, and only then moved to the first line.

**Cost.** A cursor of the second line's token takes one more decryption.

**Test.** `test_routers_accept_the_cursors_and_receipts_of_every_admin_token` in `tests/router/dispatch/test_reconnect_limits.py`, and `test_backup_of_an_earlier_admin_token_counts_while_that_token_is_listed`.
