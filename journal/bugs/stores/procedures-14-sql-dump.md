# procedures-14: a SQLite store restored from a dump did not open

**Found by.** An independent model tester.

**Symptom.** Every call failed with "table entries already exists".

**Cause.** The schema was detected by `user_version`, which a dump omits.

**Fix.** It is detected by its last table.

**Test.** `tests/store/test_sqlite.py`, `test_database_restored_from_an_sql_dump_opens`.
