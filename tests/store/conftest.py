import secrets

import pytest

from spotmesh.store.sqlite import SqliteStore
from tests.support.etcd import EtcdCluster


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(params=["sqlite", "etcd"])
async def open_client(request, tmp_path):
    """Returns a function that opens one more client of the same store."""
    cluster = request.getfixturevalue("etcd_cluster") if request.param == "etcd" else None
    clients = []

    def open_client():
        clients.append(cluster.open_store() if cluster else SqliteStore(str(tmp_path / "store.db")))
        return clients[-1]

    yield open_client
    for client in clients:
        await client.close()


@pytest.fixture
def store(open_client):
    return open_client()


@pytest.fixture
def prefix():
    """Isolates the tests that share one etcd member."""
    return secrets.token_hex(4) + "/"
