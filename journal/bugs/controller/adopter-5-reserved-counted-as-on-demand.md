# adopter-5: `SpotmeshOnDemandFallback` was always true for static hosts

An independent model tester found this in 0.4.0, with the shipped alerts.

**Cause.** `spotmesh_controller_machines` and the status counted reserved machines as on-demand.

**Fix.** They have `capacity_type="reserved"`, and their own column. `on_demand_replicas` in the JSON still includes them, beside the new `reserved_replicas`.

**Cost.** A query for `capacity_type="on-demand"` no longer has them. **Test.** `test_static_hosts_are_not_counted_as_on_demand_machines` in tests/controller/test_precedence.py.
