# history-6: a replica's death evicts flex streams on a mostly idle fleet

An independent model tester found it at ce442ee, on real processes. 8 of 40 flex streams ended with `flex_evicted` at a
quarter of the rated streams, with no standard request.

## Cause

A flex resume needed an empty prefill queue on the one replica that ranked best. The first resumes filled the queues, and the
others were evicted at once.

## Fix

A flex resume chooses among all replicas that have spare rated streams and a queue below 30% of its bound, as warming does.
If none has, it waits like any resume, and is evicted only once no replica has a spare rated stream.

## Test

`test_flex_streams_of_a_dead_replica_continue_on_a_mostly_idle_fleet` in tests/router/test_spare_capacity.py. It fails
without the fix.

## Cost

Flex resumes can fill 30% of a prefill queue, plus one prompt, ahead of standard requests.
