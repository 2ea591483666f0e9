# The audit ran no features together

**Found.** Independent model testers found wrong answers in 0.4.0, such as transport-1, although it had passed the audit.

**Cause.** Every case had one API key, plain clients, one ledger shard, and no limits, usage records or operator's commands.

## Fix

`python -m tests.audit features-together` runs 60 s of this. It is not in CI.

| Part | What runs | New checks |
|---|---|---|
| Transports | 3 answers/s through `AsyncResumingTransport`, each with up to 9 cuts. About half of the cuts precede a reconnect's first byte, some during a stall of 0.2 s of the router. A tenth of the prompts have 300 to 500 KB. | `transport_completion` |
| Plain clients | The usual mix under another key, and a burst that overflows | None. The existing checks apply to all four keys. |
| Usage records | Each attempt against the records with its `id`, and `spotmesh usage` against the clients' sums | `usage_records`, `bill` |
| Limits | One key above its request limit, one above its token limit, and a limit that the transports reach only if reconnects count | `limit_enforced`, `no_false_limit` |
| Commands | A canary with a share of 0.3, and an `apply` of `max_replicas` | `commands` |
| Faults | A replica killed, one paused, a reclaim, a worker killed, and two ledger servers killed, with two shards | |

`feature_coverage` fails a run that had no repeated cut, cut before a reply, cut large prompt, limited request, canary's answer or overflow.

**Omitted.** Responses and Messages, the synchronous and JavaScript transports, TLS, etcd, partitions, the loss of a whole router, and a canary's end.
The transports' tokens are not timed, and the stalls exempt nearly all requests of the first router from the timing checks. Plain clients do not stream the kind `stop`.
Nothing checks the canary's share, `cached_tokens`, the bill's sums for unfinished answers, or the effect of `apply` beyond its exit code.
The limit checks are bounds with 1 s of tolerance, so they miss small errors in a charge. The soak still has neither limits nor usage records.

## Runs

All ran on a shared machine. Load is the peak per core; above 1, a timing violation makes a run INVALID. Gaps are streams with one over 0.25 s, of which `smooth_streams` allows 1%.

| Draft | Source | Seed | Load | Verdict | Logic violations | Gaps |
|---|---|---|---|---|---|---|
| 1 | Current | 1 | 2.5 | FAILED | `feature_coverage`: the audit read the wrong directory for the 26 overflow requests | 21 of 373 |
| 1 | 0.4.0 | 1 | 2.4 | INVALID | None: **it missed transport-1** | 49 of 358 |
| 1 | Current | 2 | 1.8 | INVALID | None | 16 of 406 |
| 2 | 0.4.0 | 1 | 1.6 | FAILED | 6 wrong texts, 12 exceptions | 67 of 350 |
| 2 | Current | 1 | 1.5 | INVALID | None | 76 of 381 |
| 2 | 0.4.0 | 2 | 1.3 | FAILED | 3 wrong texts, 10 exceptions, 1 wrong usage | 133 of 412 |
| 3 | Current | 3 | 1.0 | INVALID | None | 86 of 270 |
| 3, with 10 transports/s and 13 faults of replicas | Current | 5 | 1.0 | INVALID | None | 33 of 58 |
| 3 | Current | 1 | 0.7 | **FAILED** | None | 7 of 317 |
| 3 | 0.4.0 | 3 | 1.0 | FAILED | 6 wrong texts, 19 exceptions | 51 of 339 |
| 3, at 30 tokens/s and 6 rated streams | Current | 1 | 1.0 | passed | None | Within the limit |

The unchanged case `signals-etcd` ran once beside them: INVALID at a load of 1.4, with no logic violation and gaps in 174 of 1,361 streams.

- Draft 1 cut at random times, at 15 tokens/s. transport-1 needs a reconnect that has missed no token, and a close that follows the next one.
- Draft 2 cuts just after data, closes at the end of the stall, and has 8 tokens/s. What each change contributes was not measured.
  At that rate, a token that a stop string holds back is a gap by itself: 58 of the 76 gaps were of that kind.
- Draft 3, the committed one, therefore streams that kind only through transports.

## Open

- **The committed case has not passed `smooth_streams` yet.** Its token interval takes 125 ms of the 250 ms, and its longest gap at a load of 0.7 was 0.29 s.
  The pass at 30 tokens/s suggests scheduling delay, but no run had an idle machine. Whether that rate finds transport-1 is untested. Neither the limit nor the rate was changed to get a pass.
- The wrong usage on 0.4.0 was a tool call that was continued from its transcript, because its replica was paused, and then cut twice more.
  Its text was exact, but its usage and bill had 50 + 26 tokens instead of 46 + 29. It did not recur in 7 runs of the current source. Its cause is unknown.

**Test.** The 20 records of `BAD_FEATURES` in tests/audit/test_checker.py.

**Cost.** None in the product. The case takes about 2 minutes.
