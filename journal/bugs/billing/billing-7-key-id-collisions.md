# Two keys could share a `key_id`

**Found.** An independent model tester generated 300,000 keys, of which 15 pairs shared an ID, and so a row of `--by key_id`.

**Cause.** The ID was printed with 32 of its 63 bits.

**Fix.** It has 16 digits, which end with the earlier 8. `spotmesh usage` also says so if several keys without a name share a row.

**Cost.** In a period that spans the upgrade, a key has two rows of `--by key_id`.

**Test.** `test_key_id_has_all_bits_of_the_id` in `tests/router/telemetry/test_usage_files.py` failed before.
