# fleet-lead-flex-after-restart: flex traffic blocked a rollout after a restart

An independent model tester suspected it from the code, and a simulated fleet reproduced it.

**Cause.** Replicas' streams counted as demand that was not measured yet, but flex streams are never measured. For 900 s or more, the fleet
could not fall below its inherited size, so a rollout at `max_replicas` could not start.

**Fix.** The routers' counts decide, which omit flex. The replicas' counts apply only if no router reports, or if they show a silent router's clients.

**Test.** `test_flex_traffic_does_not_delay_a_rollout_at_max_replicas_after_a_restart` in tests/controller/test_retirements.py.

**Cost.** None.
