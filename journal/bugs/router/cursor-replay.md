# A dead replica's cursors bypassed admission for an hour

**Cause.** A continuation bypasses admission, and only the cursor's replica could tell a first continuation from a replay. A dead one cannot.
A running one refused the second with 410, which lost the answer if the first continuation's router or connection had failed too.

**Fix.** A continuation that may be a replay is admitted like a new request. The replica reports a repeated one. Without its reply, the cursor's age decides, with a limit of 60 s.
A running answer gets a renewed cursor every 20 s, so that a long answer still bypasses admission after a region's loss. Answers of over an hour keep a valid cursor too.

**Not kept.** By reasoning.

| Option | Why not |
| --- | --- |
| Refuse a cursor after 60 s | A router whose clock is a minute ahead would lose every answer. With admission, it only loses the priority. |
| Allow a few continuations per cursor | Each yields a new cursor, so the number of exempt streams could grow exponentially. |
| Ask whether the replica was recently in the directory | Draining replicas are not in it, and a restarted router has no history. |

**Tests.** `test_replayed_cursor_is_admitted_like_a_new_request`, and the renewal's test beside it.
