import asyncio
import subprocess

from tests.support.cluster import build_command
from tests.support.ec2 import load_ec2_config
from tests.support.market import run_market


async def validate_clouds(directory):
    command = build_command("validate", "--cloud", "--config", directory / "service.json")
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def test_failed_check_prints_its_remedy_and_fails_the_command(tmp_path):
    load_ec2_config(tmp_path)
    result = await validate_clouds(tmp_path)
    assert "Region east (ec2):\n  failed  credentials: " in result.stdout
    assert "allow them ec2:DescribeInstances" in result.stdout
    assert (result.returncode, result.stderr) == (1, "error: 1 of the clouds' checks failed\n")


async def test_provider_without_checks_is_asked_for_a_listing(tmp_path):
    async with run_market(tmp_path):
        result = await validate_clouds(tmp_path)
    assert result.returncode == 0 and "ok      listing: 0 machines" in result.stdout
    result = await validate_clouds(tmp_path)
    assert result.returncode == 1 and "failed  API: market 127.0.0.1" in result.stdout
