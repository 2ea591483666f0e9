# known-18: a mispredicted cache hit delays other requests (open)

It came from the project's own journal and documents. One miss of a fresh prompt also erases the learned retention, so cached
turns count as full prefills until many hits have restored it.

## Cause

The agent learns the engine's retention from usage counts. Hits raise it slowly, because a wrongly predicted hit delays every
prompt behind it.

## Status

No fix has been tried. `test_hits_restore_the_retention_after_one_miss_of_a_fresh_prompt` in tests/agent/test_capacity.py is
an expected failure.
