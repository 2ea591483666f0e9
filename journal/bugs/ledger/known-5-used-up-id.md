# known-5: an ID can be used up without a complete response (partly open)

**Found by.** The project's own journal and documents.

**Symptom.** The ID is committed, but the grant or the end of the answer never arrives. Every retry gets 409.

**Cause.** The commit must precede the completion marker, and nothing could cancel a commit.

**Fix.** A worker that knows that it will never send an attempt's marker *revokes* the attempt: after the 8 s timeout,
when the client leaves before the verdict, and when a connection closes before the kernel has taken any of the marker. The revocation is an ordinary commit, under a key that is a hash of the ID and
the attempt's token. The worker sends it to each selected server until one answers. A server appends an ID again only if the
attempt in its latest record is revoked. A revocation counts as soon as it arrives, because it is a fact about the worker and
needs no agreement.

| Fault | Why no ID completes twice |
| --- | --- |
| A late or repeated revocation | It names one attempt, which sent no marker. |
| A late commit of the revoked attempt | It is refused, or appended and already revoked. Its worker no longer listens. |
| Failover | The retry's record is appended under the same compare as any other. |
| Trimming | The retry has its own record, under the ID's own key, and with its time in the watermark. |
| Rollback | A prefix of the log is a valid log. Lost records halt it, as before. |
| A server of ce442ee | It stores a revocation as an unrelated ID, and refuses any ID with a record. |

The log's format and the protocol are unchanged.

**Rejected.** A record under the ID's own key with a marked token: ce442ee would refuse an ID whose commit had never been
appended. A retry's record under a derived key: ce442ee would grant the ID again once the first record was trimmed.

**Test.** `tests/ledger/test_revocations.py` runs 600 seeded interleavings with all the faults above, and shows that a
revocation without the token would complete IDs twice. In `tests/ledger/test_service.py`,
`test_id_whose_grant_never_reached_its_worker_can_be_retried` and
`test_attempt_that_is_released_before_its_grant_arrives_leaves_the_id_free` fail without the fix, as does
`tests/router/test_unsent_marker.py`.

**Costs and limits.** 24 bytes per revocation, and one hash per duplicate. A retry that reaches the ledger before the
revocation gets 409, and a later one succeeds. If the worker dies between the commit and the marker, or the connection fails
after the kernel took the marker, nobody knows whether it arrived. Freeing that ID could complete it twice, so no fix is
possible without storing answers. `test_id_of_a_worker_that_died_before_its_marker_can_be_retried` is expected to fail.

**A refused commit.** On overloaded cores, `test_pause_inside_a_sqlite_commit_times_out_commits_and_grants_no_id_twice` once ended with an ID that was
completed, although one attempt had been refused and the other two had timed out. 131 more runs did not repeat it, so its cause is inferred: a worker sends its open commits again
to each server that it selects, and it did not revoke one that was refused. If the winner was then revoked, a late copy of the refused commit took the ID, and nobody freed it.
A worker now revokes every commit that is not granted, at 24 bytes each. `test_late_copy_of_a_refused_commit_does_not_use_up_the_id` fails without that.

**With all ledgers killed**, requests were also admitted for 5 s, and failed 8 s after their last token. A worker now refuses
IDs as soon as it has lost the links to all of a shard's servers. It still waits 5 s for a lone server, which may be
restarting, and after its own pause, which closes every link. The cost is 503s while all servers restart at once, where
requests used to wait. The test is `test_shard_is_unavailable_at_once_if_all_its_servers_have_gone`.
