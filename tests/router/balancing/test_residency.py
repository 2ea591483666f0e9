"""Choices avoid replicas outside a key's geographies. These links lack the check in ReplicaLink.send()."""

import random

import pytest
from msgspec import convert
from msgspec.structs import replace

from spotmesh.config.service import RegionConfig
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Warm
from spotmesh.protocol.openai import ApiKey
from spotmesh.router.balancing.cells import CellPlan
from tests.support.residency import REGIONS
from tests.support.simulated_data_plane import compute_refused_share, count_outcomes, simulate_data_plane

RESIDENT, UNLIMITED = 1, 2
INSIDE_COUNT = 4


def add_workers(plane, count, has_reuse):
    """The first INSIDE_COUNT replicas are in Europe. Return a list of the prompts that the others get."""
    outside_messages = []
    config = replace(plane.config, regions=convert(REGIONS, dict[str, RegionConfig]))
    slot_ids = [replica.identity.slot_id for replica in plane.replicas]
    for _ in range(count):
        worker = plane.add_worker([0.002] * INSIDE_COUNT + [0.08], has_reuse=has_reuse)
        worker.balancer.set_cell(CellPlan(frozenset(slot_ids), count, frozenset(slot_ids[:INSIDE_COUNT])))
        worker.residency.set_config(config)
        worker.residency.set_keys({b"key"}, {b"key": ApiKey(RESIDENT, geographies=("europe",))})
        for link in [link for link in worker.links if link.slot_id not in slot_ids[:INSIDE_COUNT]]:

            def record_message(message, send=link.send):
                if isinstance(message, Start | Warm):
                    outside_messages.append(message)
                send(message)

            link.entry, link.send = replace(link.entry, region="far"), record_message
    return outside_messages


def schedule_streams(plane, api_key_id, stream_count, duration_s, has_reuse):
    """An answer lasts about 4 s."""

    def send_request():
        fields = {"user": str(random.randrange(50)), "max_tokens": random.randint(10, 70)}
        if has_reuse:
            fields["prompt_cache_key"] = str(random.randrange(3 * stream_count))
        return plane.send_request(random.choice(plane.workers), 200, api_key_id, **fields)

    return plane.schedule_load(stream_count / 4, duration_s, send_request)


@pytest.mark.parametrize("has_reuse", [False, True])
def test_no_choice_leaves_the_geography_through_overload_notices_and_losses(tmp_path, has_reuse):
    with simulate_data_plane(tmp_path, 12, longest_round_trip_s=0.08, tokens_per_s=10) as plane:
        outside_messages = add_workers(plane, 2, has_reuse)
        attempts = schedule_streams(plane, RESIDENT, 60, 20, has_reuse)
        schedule_streams(plane, UNLIMITED, 60, 20, has_reuse)
        noticed, killed, silenced, _ = plane.replicas[:INSIDE_COUNT]
        plane.loop.run_for(5)
        noticed.handover_at = plane.loop.time() + 6
        noticed.schedule_statuses()
        plane.loop.run_for(5)
        plane.kill_replica(killed)
        plane.silence_replica(silenced)
        plane.loop.run_for(30)
    assert {message.api_key_id for message in outside_messages} == {UNLIMITED}
    outcomes = count_outcomes(attempts)
    assert outcomes["complete"] > 100 and compute_refused_share(attempts) > 0.1 and not outcomes["open"]


def test_conversations_of_other_keys_make_room_while_other_geographies_have_some(tmp_path):
    """The limited key needs 93% of Europe, where the other key's clients are too. The fleet is 80% full."""
    rated, has_reuse = {"rated_streams": 100, "tokens_per_s": 10}, True
    with simulate_data_plane(tmp_path, 10, longest_round_trip_s=0.08, **rated) as plane:
        add_workers(plane, 3, has_reuse)
        others = schedule_streams(plane, UNLIMITED, 430, 24, has_reuse)
        plane.loop.run_for(8)
        attempts = schedule_streams(plane, RESIDENT, 372, 16, has_reuse)
        plane.loop.run_for(24)
    assert count_outcomes(attempts).keys() == count_outcomes(others).keys() == {"complete"}
