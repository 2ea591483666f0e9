# operations-13: `spotmesh run` passes a run that missed a floor given with `--set`

An independent model tester found it at ce442ee, on real processes. With `--set min_ready_replicas=4` and 3 ready replicas,
`replica_floor` held and the exit code was 0.

## Cause

The checker reads the recorded scenario, and overrides changed only the service's configuration.

## Fix

The recorded scenario's `service` section takes all its values from the effective configuration: the floor, the regions, the
cap and the TTFT target. The `replica` section stays, since it describes the simulated engines and not what the operator
believes.

## Test

`test_recorded_scenario_has_the_overridden_promises` in tests/cluster/test_plan.py.

## Cost

None.
