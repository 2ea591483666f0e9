# capacity-2 and review-5: a restarted router gave a 5% canary half of the traffic

Two independent model testers found this in 0.4.0, on real processes. A router that started while the control store was down sent 106 of 200
conversations to a canary of 5%.

**Cause.** The replica list and the split travelled separately. The list came from any peer, and the split only from the store, or from a controller
that could read the store. Two more paths had the same fault: at a normal start the list could arrive before the split, and a restored
backup's older split replaced a newer one.

**Fix.** A router keeps the versioned operator settings, and merges each copy by version, as controllers do. Every path that loads the list reads
the settings after it, and publishes both together. Controllers and routers serve their copy at `/settings?local`. A peer that answers only the
first of the two calls is skipped.

**Rejected.** Putting the settings into the reply of `/replicas` saves a call, but needs a second format for routers of 0.4.0. With the separate path,
a controller of 0.4.0 ignores `?local` and answers from the store as before.

**Cost.** One more read of the store at each (re)connection, and one more call per peer every 2 s while the store is down. Nothing on the request path.
A peer of 0.4.0 without the store has no split to give.

**Tests.** `test_first_copy_of_the_replicas_has_the_newest_split` and `test_restored_backup_does_not_revert_the_split` in tests/router/test_directory.py.
