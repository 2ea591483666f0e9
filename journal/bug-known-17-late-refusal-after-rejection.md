# known-17: a request that agents reject is refused late (partly fixed)

It came from the project's own journal and documents.

## Cause

A far agent's rejection arrives after the 200 ms. The request then had six attempts, which could go to replicas whose reports
already showed that they would reject it, and was refused although most of its TTFT target was left.

## Fix

Such a request goes only to replicas whose queue ends within its target. If there is none, it waits for room
until the target is nearly over.

## Still open

An idle replica takes a prompt of any size, which voids the credit that it has granted. If that happens to every replica
within one round trip, a far request can be neither served nor refused in time. In simulated time, 2 of about 38,000 requests
were refused late under an overload of prompts of up to 1.6 s. In `experiments.routing.simulate`, which lacks the wait, a
wave that saturates prefill had 11 and 1 late refusals on two seeds, against 1 and 0 at ce442ee; two other seeds of ce442ee
had 1 and 4. The fair sharing of prefill sheds fewer requests, and may have raised that number.

An agent could revoke its credit and wait one round trip before it takes such a prompt. That has not been tried.

## Test

tests/router/test_refusal_deadline.py, with an expected failure for the open part.

## Cost

A refusal that is late anyway comes after about 1.4 s instead of earlier.
