"""The credential of the shipped Prometheus configuration reads metrics, and nothing else."""

from pathlib import Path

import aiohttp
import pytest
import yaml
from aiohttp import web
from typer.testing import CliRunner

from spotmesh.cli.main import create_app
from spotmesh.config.loader import load_config
from spotmesh.runtime.admin import serve_admin
from tests.support.etcd import reserve_address


def create_service(directory):
    """Return the configuration and the metrics token."""
    runner, config_file = CliRunner(), directory / "spotmesh.yaml"
    assert runner.invoke(create_app(), ["init", str(directory), "--model", "demo"]).exit_code == 0
    result = runner.invoke(create_app(), ["metrics-token", "--config", str(config_file)])
    assert result.exit_code == 0
    return load_config(config_file), result.stdout.strip()


async def respond(_):
    return web.Response()


@pytest.mark.parametrize(
    ("method", "path", "expected_status"),
    [("GET", "/metrics", 200), ("POST", "/settings", 401), ("GET", "/settings", 401), ("GET", "/", 401)],
)
async def test_metrics_token_authorizes_only_metrics(tmp_path, method, path, expected_status):
    (config, token), address = create_service(tmp_path / "own"), reserve_address()
    _, other_token = create_service(tmp_path / "other")
    routes = [web.route("*", "/settings", respond), web.get("/", respond)]
    async with serve_admin(
        address, config.security, get_unready_reason=lambda: None, collect_metrics=list, routes=routes
    ):
        for value, status in ((token, expected_status), (other_token, 401)):
            headers = {"Authorization": f"Bearer {value}"}
            async with aiohttp.request(method, f"http://{address}{path}", headers=headers) as response:
                assert response.status == status


def test_shipped_scrape_configuration_uses_the_metrics_token():
    path = Path(__file__).parents[2] / "deploy/prometheus/prometheus.yml"
    (job,) = yaml.safe_load(path.read_text())["scrape_configs"]
    assert Path(job["authorization"]["credentials_file"]).name == "metrics-token"
