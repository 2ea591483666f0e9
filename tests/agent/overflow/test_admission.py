"""A long prompt at the endpoint neither blocks other requests nor counts as lost."""

import msgspec

from spotmesh.agent.overflow.engine import HostedEngine
from spotmesh.agent.overflow.service import OverflowAgent
from spotmesh.config.overflow import OverflowAgentConfig, OverflowConfig
from spotmesh.protocol.load import Workload
from tests.support.data_plane import create_config

PREFILL_S = 10


async def test_long_prompt_has_the_time_that_a_replica_would_need_and_delays_no_other(tmp_path):
    agents = {"one": OverflowAgentConfig("r", "127.0.0.1:1", "127.0.0.1:2")}
    overflow = OverflowConfig(url="http://127.0.0.1:3", max_streams=100, price_ratio=2, agents=agents)
    config = msgspec.structs.replace(create_config(tmp_path), overflow=overflow)
    engine = HostedEngine(config, overflow, lambda _: None)
    replica = OverflowAgent(config, "one", engine)._replica
    await engine.close()
    capacity, meter, account = replica.capacity, replica.meter, replica.capacity.open_account()
    meter.probed_prefill_tokens_per_s = engine.prefill_tokens_per_s
    capacity.prefill.apply_measured_rate(engine.prefill_tokens_per_s)
    token_count, started_at = round(PREFILL_S * config.replica.prefill_tokens_per_s), meter._sampled_at
    assert capacity.admit_stream("long", Workload(token_count), b"", account, started_at)
    assert capacity.take_next_stream(started_at) == "long"
    meter.record_start("long", token_count, started_at)
    other = meter.record_start("other", 1, started_at)
    meter.record_first_token("other", started_at)
    for step in range(1, 2 * PREFILL_S):
        now, other.token_count = started_at + step / 2, other.token_count + 100
        meter.update_speed(2, now)
        assert (capacity.scheduler.get_wait_s(now), meter.list_stalls(4, 600, now)) == (0, [])
