import pytest

from tests.ledger.deployment import Deployment


@pytest.fixture
async def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    yield deployment
    await deployment.stop(*deployment.tasks)
