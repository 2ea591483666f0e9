# capacity-1: `apply` exited 0, stored nothing, and was undone

An independent model tester found this in 0.4.0, on real processes (3 of 3 runs). In a partition, the side with the store applied
`max_replicas: 3`. The other side then applied the earlier value, 12, and got exit code 0. After the partition, 3 held everywhere.

**Cause.** The command returned early if every process that answered already had the file's values. Those copies were stale.
`--dry-run` had the same fault: a controller answered it from its own copy, and its watch of the store can look open for some seconds of a partition.

**Fix.** The early return is gone. Every `apply` stores a new version by compare-and-set, and a dry run reads the store. A version without a
difference makes no leader resign. "It takes the settings when it returns" is now printed only after the store has confirmed them.
The other commands already stored a repeated value.

**Cost.** An `apply` without a difference is one write, and fails while the store is down.

**Test.** tests/controller/admin/test_apply_command.py.
