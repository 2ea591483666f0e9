# carried-35, carried-37 and contracts-2 `--internal`: traced, and open

These came from the project's own journal. Each has an expected failure in tests/controller/leader/test_launch_counts.py. No fix was built.

## 72 launches for 20 reclaims (carried-35)

The offline simulator, on the same scenario at a tenth of the fleet, launched 56 and retired 30:

| Time | What happened |
| --- | --- |
| 180 to 300 s | The stockout ended. 8 spot and 30 on-demand machines started, and 18 of those were cancelled as they loaded. |
| 570 to 690 s | Spot returned. 18 machines started, 8 were cancelled, and 5 on-demand ones retired. |

A launch in a refusing pool is a probe, and does not count. So one pass probes every pool whose backoff has ended, and all succeed together. The surplus is bounded
by the number of pools, and does not grow with the fleet. Probing only as many pools as replicas are missing would search the pools one after another for a single replica.
With clouds that refuse only after a minute, that is worse for the floor than the surplus is for the bill.

## The fleet shrinks while the load balancer is down (carried-37)

Ready routers without requests give the controller the same inputs as clients that have left. Holding the demand after an abrupt silence would cover a total failure,
but not a partial one, and would bill every service whose traffic really stops.

## `teardown` waits 300 s on EC2 (contracts-2)

The record of a launch with an unknown outcome closes after EC2's longest listing delay. Closing it sooner would let `teardown` report an empty account while a machine may still appear.
