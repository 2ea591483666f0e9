"""Runs the shell blocks of docs/how-to/deployment.md as written, except for the ports."""

import contextlib
import re

import aiohttp
import pytest
import yaml

from spotmesh.sim.cluster.ports import PortReservation
from tests.support.guide import REPOSITORY_DIRECTORY, read_commands, run_script
from tests.support.service import API_KEY, MODEL, Release, Service


@pytest.mark.external
def test_one_machine_steps_stream_an_answer_and_log_no_error(tmp_path):
    with contextlib.closing(PortReservation()) as ports:
        output = run_script(
            read_commands("how-to/deployment.md", "One machine").replace(
                "8400", str(ports.allocate_ports(8))
            ),
            tmp_path,
        )
    assert '"finish_reason":"length"' in output and "data: [DONE]" in output
    for log_file in (tmp_path / "service").glob("*.log"):
        assert not re.search('Traceback|"level": "error"', log_file.read_text()), log_file.read_text()


@pytest.mark.external
async def test_initial_replica_figures_serve_a_prompt_of_20_kb(tmp_path):
    release = Release("current")
    service = Service(tmp_path, release, 0, 0)
    service.config["replica"] = yaml.safe_load((tmp_path / "spotmesh.yaml").read_text())["replica"]
    body = {"model": MODEL, "prompt": "x" * 20_000, "max_tokens": 5, "stream": True}
    async with service, aiohttp.ClientSession(headers={"Authorization": f"Bearer {API_KEY}"}) as session:
        await service.start_all_processes(release)
        async with session.post(service.list_router_urls()[0] + "/v1/completions", json=body) as response:
            assert "data: [DONE]" in await response.text()


def test_several_hosts_steps_give_each_host_its_files_and_no_authority_key(tmp_path):
    (tmp_path / "deploy").symlink_to(REPOSITORY_DIRECTORY / "deploy")
    steps = [
        ("how-to/three-clouds.md", "Write a configuration for three clouds"),
        ("how-to/three-clouds.md", "9. Check the file"),
        ("how-to/deployment.md", "1. Configuration and certificates"),
    ]
    assert "spotmesh.yaml is valid" in run_script("".join(read_commands(*step) for step in steps), tmp_path)
    key_files = (tmp_path / "production/hosts").rglob("*.key")
    assert sorted(path.name for path in key_files) == ["node.key"] * 4 + ["server.key"]
