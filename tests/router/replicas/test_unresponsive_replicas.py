"""Silent and hung replicas neither block dials nor count as ready."""

import asyncio

from spotmesh.router.directory import DirectoryUpdate, ReplicaEntry
from spotmesh.router.dispatch import subset
from tests.support.data_plane import start_data_plane, wait_until


async def test_silent_replicas_do_not_keep_a_healthy_one_from_being_dialed(tmp_path, monkeypatch):
    open_link = subset.open_link

    async def open_or_time_out(address, *arguments):
        if address != "silent":
            return await open_link(address, *arguments)
        await asyncio.sleep(0.3)
        raise TimeoutError

    monkeypatch.setattr(subset, "open_link", open_or_time_out)
    monkeypatch.setattr(subset, "RETRY_DELAY_RANGE_S", (0.01, 0.01))
    async with start_data_plane(tmp_path) as plane:
        link_subset, links = plane.worker._subset, plane.worker.dispatcher.links
        link_subset._candidates["slot-0"].rank = float("inf")
        link_subset.apply_update(
            DirectoryUpdate([ReplicaEntry(f"{i}", "r", "silent") for i in range(60)], [])
        )
        await wait_until(lambda: sum(each.failure_count > 0 for each in link_subset._ranking) == 60)
        next(iter(links)).close()
        await wait_until(lambda: links, 15)


async def test_hung_replica_is_not_reported_as_ready(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.agent.probe.IDLE_PROBE_INTERVAL_S", 0.3)
    async with start_data_plane(tmp_path, 2) as plane:
        await wait_until(lambda: plane.supervisor.report.ready_replica_count == 2)
        plane.replicas[0].replica.engine.set_speed(0)
        await wait_until(lambda: plane.supervisor.report.ready_replica_count == 1, 15)
