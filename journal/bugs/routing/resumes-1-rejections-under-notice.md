# resumes-1: during a notice, streams that cannot resume were refused beside free replicas

An independent model tester found this regression of 1712828, on real processes. With 4 of 10 replicas under notice, 96 of
200 streams with a `presence_penalty` got 429, although the other six were nearly empty.

## Cause

An agent under notice rejects a long stream that its engine could not continue, which a router cannot always know. Such a replica
stays empty, so it has the lowest cost. A further attempt avoided only the last replica, so all four went to those under notice.

## Fix

After a rejection by a replica under notice, a worker first tries those without one.

## Test

`test_stream_that_agents_under_notice_reject_goes_to_a_lasting_replica` in tests/router/test_spare_capacity.py fails without the
fix. The tester's script completes all 200. An earlier version overloaded its mock engine: with the fix, 113 of its 1,000 streams
were refused, against 666 before and 51 in its control.

## Cost

Such a stream still spends one round trip on the rejection.
