# contracts-4: refusals beside idle replicas under notice

An independent model tester found it at ce442ee, on real processes. With 2 of 4 replicas under a notice of 55 s, 23 of 64
requests got `over_fair_share` while those two had no stream.

## Cause

Pressure leaves out replicas with at most 60 s left, and conversations fill the lasting ones first. The shedder refused
before the balancer could fall back to the others.

## Fix

A client above its share is no longer refused at once. `Balancer.choose_spare_link` first looks for room that the pressure
does not describe: a replica under notice that has time for the answer, or an empty one. Counting such replicas in the
pressure was rejected without a trial: whether one has time depends on the request, and pressure that is too low ends fair
sharing.

## Test

`test_replicas_under_notice_serve_while_the_others_are_full` in tests/router/test_spare_capacity.py. It fails without the fix
when conversation keys are on.

## Cost

Each tick lists the spare links. A shed request searches only that list, which is usually empty.
