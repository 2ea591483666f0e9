# shards-3: an ID that never completed got `request_completed`

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** A router died between a commit and its marker. From 1 to 1.25 times `retention_s` later, a retry got `request_completed` instead of `request_unconfirmed`.

**Cause.** An indexed ID counts as confirmed unless it is marked. The marks were dropped with their batch, but the index is freed by generations.
An importer also confirmed every token that its parent no longer marked, which includes those that the parent had trimmed or lost.

**Fix.** Marks last as long as the index's oldest generation. An importer settles only the tokens that a bitmap row of the parent has cleared.

**Test.** `test_unconfirmed_id_never_gets_completed_when_its_batch_is_trimmed` in `tests/ledger/test_operator_sequences.py`, with one shard and during an import. Both fail on 0.4.0.

**Cost.** 16 bytes for each unconfirmed ID, for a quarter of the retention more. An importer that restarts after its parent has trimmed a record misses that record's confirmation, so a retry gets `request_unconfirmed`.
