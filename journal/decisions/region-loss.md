# The first launch after a region's loss

## The problem

When a region vanished with the leading controller and etcd's leader, the first launch followed after 8.5 to 10.1 s, and some launches went into that region (regions-6). Three waits caused it.

| Wait | Duration |
| --- | --- |
| etcd elects a leader, which renews every lease, also that of the dead controller | About 1.5 s + 4 s + an election timeout |
| Each agent's silence, on passes 1 s apart | 5 to 6 s, in parallel |
| Two listings must time out before the region's API counts as unreachable | Up to 10 s until the first, and then both timeouts |

## Options

| Option | Why not |
| --- | --- |
| A lease of 2 s | A leader that stalls for 1 s would lose its term, and each new term restarts the timeouts. |
| A heartbeat key that the leader rewrites | The live leader cannot write during etcd's election either, so the standby needs a grace period after it. It adds two writes per second. |
| A standby takes over when it cannot reach the leader | If one link fails, each would depose the other. |
| A silence timeout of 3 s for every agent | Every short network fault would buy machines. |

None of these was built. The chosen design shortens the waits only when two sources agree that a region is gone.

- **The region.** All its agents are silent for 2.5 s while another region's report, and so is its API or one of its routers. A listing is sent after 1.5 s to find out. Its replicas then stop counting after 3 s instead of 5 s.
  If the API is the silent one, the region gets no launch until it answers.
- **The leader.** Routers already get a heartbeat from every controller, so their reports now say when they last heard each. While a region is lost, a standby replaces a leader that no router has heard for 2.5 s.
  That is safe, because the fence and not the lease protects the records. A leader whose term began during the silence is never replaced in this way, so two sides cannot take turns.

## Results

[The measurements](../measurements/region-loss.md) have the live runs. `tests/controller/health/test_region_loss.py` has each combination of sources in virtual time.

## Limits

- A region without a router, whose API answers, is lost after 5 s as before.
- A region that had no replica is found unreachable only by its listings.
- With routers of 0.3.0, a standby waits for the lease.
