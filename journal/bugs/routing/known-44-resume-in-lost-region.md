# known-44: a stream resumes in the region that is being lost

It came from the project's own journal and documents. 59231b6 had raised `first_token_s` in the test from 0.2 to 0.4 s to
make it pass.

## Cause

A replica in the lost region costs one more first token. With prefix reuse, a replica outside the cell's share costs 0.15 s
plus its round trip, which outweighed 0.2 s.

## Fix

With reuse, the lost region's cost includes that of overflow, so only real delays are weighed against it.

## Test

`test_resume_leaves_a_lost_region_for_a_replica_outside_the_cells_share` in tests/router/test_balancer.py, at 0.2 s.

## Cost

After a replica's death, more of its streams continue in another cell's share.
