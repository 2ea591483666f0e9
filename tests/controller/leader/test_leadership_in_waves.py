"""A leader is busier in a wave than its standbys, so it accepts the new agents' links later."""

import pytest

from tests.support.control_plane.world import build_config


@pytest.mark.parametrize("handshake_delay_s", [4, 9])
def test_leader_stays_when_new_agents_reach_a_standby_first(start_world, handshake_delay_s):
    world = start_world(build_config(60, load_time_s=30))
    leader = world.leader

    def delay_handshake(machine):
        machine.unreachable_controllers.add(leader.name)
        world.schedule(handshake_delay_s, machine.unreachable_controllers.clear)

    for market in world.markets.values():
        market.on_launch = delay_handshake
    for index, machine in enumerate(world.list_machines()[:24]):
        world.schedule(index, world.markets[machine.identity.offering.region].reclaim_machine, machine, 30)
    world.run_for(70)
    assert len(world.list_machines()) >= 60 + 24
    assert sum(item.candidate.counters.term_count for item in world.controllers.values()) == 1
