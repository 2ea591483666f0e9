# geo-6: a whole answer was lost because its UUIDv7 expired meanwhile

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** An answer streamed to its end, and then got `request_id_expired` instead of its marker, in 8 of 8 requests. Either the ID was almost an hour old, or the answer was longer than a shortened `retention_s`.

**Cause.** The commit was judged like a new request, by its age and by the watermark.

| Option | Verdict |
| --- | --- |
| Judge a commit by the watermark alone | It helps only an idle shard. Under traffic, the trims of other IDs keep the watermark at the age limit. |
| Trim nothing that would lift the watermark over an open claim | Safe by construction. But with a retention of a minute, one stream of 15 minutes makes the log 16 times as long, which fills the store. |
| Keep IDs for a fixed time beyond the age limit | It costs storage always, and still limits an answer's length. |
| Remember a position at which the claimed ID was free | Chosen. While every later batch is in the index, the trimmed ones cannot hold that ID. |

**Fix.** A server records that position for claimed IDs that are older than half the retention, and renews it four times per retention. A recovery or a fence drops all of them.

**What remains.** A standby does not know the claims. So an answer still fails if its server, router or shard changes after its ID has expired.
An answer that is open during a recovery fails too, and no fix is possible there: a lost commit may have completed its ID.

**Test.** `tests/ledger/test_admitted_ids.py`. Without the fix, 3 of its 6 cases fail. The other three check that a trimmed or lost completion is not repeated.

**Cost.** 8 µs per 1,000 claims of current IDs, beside 63 µs for their verdicts (best of seven, one core). A renewal over 200,000 open claims takes 21 ms, once in 15 minutes by default.
