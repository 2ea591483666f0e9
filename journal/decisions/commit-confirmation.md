# When is an ID reported as completed?

## Problem

An independent model tester cut one geography off from the ledger (regions-1). Its commits were appended, their grants were lost, and their revocations waited in the
router. Retries elsewhere got the final `request_completed`: 2 and 13 IDs in two runs at 40 requests/s. The log recorded the right to send a marker, and the ledger reported it as the fact.

## Options

Only the last was built. The other figures are calculated.

| Option | Cost | Verdict |
| --- | --- | --- |
| Put a signed revocation in the error, for the retry to present | None in the log | No unmodified client does that. |
| Ask the committing worker when a duplicate arrives | None in the log | Every router restart would make an hour of its IDs unknown. |
| Call a commit completed after a timeout | None | Wrong in any longer partition, and if the router dies in it. |
| A second record per ID | Twice the log and the index: 6.4 GiB at 25,000 IDs/s | Too costly. |
| Store the set of unconfirmed tokens with each append | About 12 bytes of writes per ID, and a dead router's tokens again 20 times a second for an hour | Rejected. |
| Bitmap rows in the log | 24 bytes per 64 IDs and update: 0.75 bytes per ID with two updates. A lone ID takes 48, and one more batch. | Chosen. |

A record that no bitmap names counts as confirmed, so the logs and workers of 0.3.0 need no special case. A 0.3.0 server reads a row as an unrelated ID.
Its index hashes the second word, so that holds the chunk's number: equal bitmaps there would have filled one bucket chain.

A duplicate of a commit under 2 s old waits at the server. Otherwise the loser of two simultaneous attempts, and any quick replay, would have got the new code.

## Results

The tester's script, unchanged, one run: 0 IDs were refused as completed. 261 retries completed, and 5 got `request_unconfirmed` while the partition lasted.
With real processes, a ledger went from 0.3.0 to this version, back and forward again, under routers of both. All 50 IDs completed once, and their replays got `request_completed`.

`python -m benchmarks.ledger --ids-per-s 25000`, alternating with 0.3.0, with stores on tmpfs, at a load average of about 60 on 32 cores. The new version also has TLS
to its store, cold-start checks and forwarding, whose shares were not separated.

| Version | Cores of the active server | Median commit, ms |
| --- | --- | --- |
| 0.3.0, first series | 0.36, 0.38, 0.40 | 79, 77, 61 |
| First version, with `np.isin` | 0.59, 0.60, 0.58 | 96, 91, not noted |
| 0.3.0, second series | 0.39, 0.39, 0.38 | 72, 78, 72 |
| With searches in sorted arrays | 0.47, 0.50, 0.49 | 84, 83, 97 |

I had expected NumPy's set operations to cost about 1%. `np.isin` deduplicates both arrays, and took a sixth of the profile. The remaining quarter more CPU time is a real cost.

## What it costs

- If a router or all ledgers and routers die within about 100 ms of a marker, that ID stays `request_unconfirmed` although it completed. That is the truth as far as anything knows.
  Three tests that killed their worker at once now wait for the confirmation. An idle worker sends it without the 40 ms throttle.
- The code is new, not `request_in_progress`, because a program that retries that one without a limit would never stop for a dead router.

## With reattachment

Several workers may commit one token. So a worker that passes `request_revocation` never revokes by itself. Without the agent's consent it neither revokes nor confirms,
and the ID stays unconfirmed until a reconnected client's worker sends the marker. Confirmations only select among refusals, so they cannot cause a second grant.

## Two smaller faults (regions-6)

- **A one-token answer with a completed ID got 200 and an error event.** Its commit dropped the claim's verdict, and then waited for an append. A claim's final refusal now ends the commit.
- **Admitted requests waited 8 s after all servers were lost.** Those admitted in the last 150 ms, without output or a verdict, are now refused at once. For the others the 8 s count from the loss.
  Failing them all at once was rejected, because a restart of a few seconds would then discard whole answers. The price is paid in outages over 8 s: an answer that ends in their last 8 s used to complete.
