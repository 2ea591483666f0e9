# known-42: `no_untracked` accepts any control plane fault as an excuse

It came from the project's own journal and documents.

## Cause

A fault of any one controller or store member, or a partition of any region, excused an unresolved launch.

## Fix

A run records where its controllers and store members are. A launch is excused only while faults affect its region, every
controller, or the store's quorum. The summary says so if a run ended too early to show that records settle. Records still
count as unchanged while the store is unreadable: there is nothing to compare, and a loss shows at the next read.

## Test

`test_unresolved_launch_is_not_excused_while_a_standby_could_resolve_it` in tests/check/test_fleet_promises.py.

## Cost

None.
