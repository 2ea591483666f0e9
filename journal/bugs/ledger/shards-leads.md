# The leads beside shards-1 to -10

**Found by.** An independent model tester, by reading 0.4.0.

| Lead | Result | Fix | Test |
| --- | --- | --- | --- |
| A paused importer appends its last batch after its parent was restored and recovered. | Real: two owners in the model. | A parent's recovery gives each importing child a new head, which fails that append. A child also compares the logs after its import. | The case `paused importer` in `test_operator_sequences.py` |
| A server never forgets a request to seal. | Real: it sealed a restored log whose child was empty. | A request lasts 5 s. The command repeats it twice a second. | `test_server_does_not_repeat_a_seal_after_both_stores_were_restored` |
| An importer with a fast clock stores a future watermark if its parent was recently recovered. | Real. | It reads its parent with the routers' clocks, like any server. | `test_importer_with_a_fast_clock_stores_no_future_watermark` |
| A commit that moves to a child restarts its 8 s timeout. | Real. | It keeps its start. | `test_commit_that_moves_to_a_child_keeps_its_timeout` |
| With two servers, a rolling restart refuses some IDs. | See [shards-8](shards-8-ready-before-takeover.md). | | |
| A discard of shard 0 gives shard 3 a log of its own. | See [shards-6](shards-6-discard-fences-early.md). | | |

The tests are in `tests/ledger/`. None of the fixes has a cost that I know of.
