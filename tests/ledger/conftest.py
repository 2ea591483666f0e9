import pytest

from spotmesh.ledger import host_checkpoints
from tests.ledger.deployment import Deployment


@pytest.fixture
async def deployment(tmp_path, monkeypatch):
    """Its servers share no memory, as on several hosts, unless a test creates tmp_path/shm."""
    monkeypatch.setattr(host_checkpoints, "SHARED_MEMORY_DIRECTORY", tmp_path / "shm")
    deployment = Deployment(tmp_path)
    yield deployment
    await deployment.stop(*deployment.tasks)
