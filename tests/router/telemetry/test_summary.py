"""A router's own status, which stands in while no controller answers."""

from unittest.mock import Mock

from msgspec.structs import replace

from spotmesh.config.service import MachineTypeConfig
from spotmesh.protocol.replicas import ReplicaEntry
from spotmesh.router.telemetry.summary import RouterSummary
from tests.support.control_plane.world import build_config


def test_capacity_follows_the_machine_types_in_the_directory():
    config = build_config()
    large_replica = replace(config.replica, rated_streams=400, prefill_tokens_per_s=400_000)
    config = replace(config, machine_types={"large": MachineTypeConfig(large_replica)})
    entries = [ReplicaEntry(name, "r0", "", machine_type=name) for name in ("", "large")]
    summary = RouterSummary(config, "router", [Mock(stream_count=0, ready_replica_count=2)])
    assert (summary.estimate_capacity_streams(entries), summary.estimate_capacity_streams([])) == (500, 200)
