import pytest
import uvloop

from spotmesh.sim.records import RunDirectory


def pytest_asyncio_loop_factories(config, item):
    """The generator runs on uvloop, and depends on its transports' behaviour."""
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
def directory(tmp_path):
    return RunDirectory(tmp_path / "run")
