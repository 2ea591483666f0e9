"""Runs a traffic generator against scripted routers."""

import time

from spotmesh.sim.records import RouterEndpoint, RunMetadata, write_json
from spotmesh.sim.records.history import RECORD, AttemptRecord
from spotmesh.sim.scenario import write_scenario
from spotmesh.sim.traffic import read_progress, run_generator
from tests.support.recorded_run import create_scenario


async def play_traffic(directory, urls, options=None, duration_s=0.5, **traffic):
    """Send about 15 requests of 6 tokens to the routers of urls, by region, and return the history."""
    routers = [RouterEndpoint(name=region, url=url, region=region) for region, url in urls.items()]
    metadata = RunMetadata(
        start_time=time.time() + 0.2,
        api_key="k",
        model="m",
        routers=routers,
        generator_hosts=["local"],
        **options or {},
    )
    write_json(directory.metadata_file, metadata)
    lengths_file = directory.path / "lengths.csv"
    lengths_file.write_text("ContextTokens,GeneratedTokens\n50,6\n")
    traffic = {"requests_per_s": [[0, 30]], "lengths": str(lengths_file), "mean_output_tokens": 6} | traffic
    scenario = create_scenario(duration_s=duration_s, service={"ttft_target_s": 30}, **traffic)
    write_scenario(scenario, directory.scenario_file)
    await run_generator(directory, 0)
    attempts = list(map(AttemptRecord._make, RECORD.iter_unpack(directory.get_history_file(0).read_bytes())))
    assert len(attempts) == read_progress(directory).attempt_count > 5
    return attempts


def get_endings(attempts):
    return {(attempt.outcome, attempt.flag_bits, attempt.received_tokens) for attempt in attempts}
