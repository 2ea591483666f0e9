import asyncio

import pytest
from typer.testing import CliRunner

from spotmesh.cli import ledger as ledger_commands
from spotmesh.cli.main import create_app
from spotmesh.config.base import ConfigError
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Checkpoint
from spotmesh.store.factory import open_store
from tests.support.ledger_cluster import create_security, create_service_config, create_shard_config

ARGUMENTS = [*RECOVERY_COMMAND.split()[1:], "--config", "service.yaml"]
LOST_CHECKPOINT = Checkpoint(epoch=0, position=5, nonce=1)


@pytest.fixture
def config(tmp_path, monkeypatch):
    shard = create_shard_config(SqliteConfig(str(tmp_path / "ledger.db")), 1)
    config = create_service_config(LedgerConfig([shard]), create_security(tmp_path))
    monkeypatch.setattr(ledger_commands, "read_config", lambda _: config)
    return config


async def is_halted(config, checkpoints=()):
    store = open_store(config.ledger.shards[0].store, config.security)
    log = RequestLog(store, 0, 1, retention_s=60)
    await log.catch_up(checkpoints)
    await store.close()
    return log.halt_reason is not None


def test_command_resumes_a_halted_log_only_after_confirmation(config):
    assert asyncio.run(is_halted(config, [LOST_CHECKPOINT]))
    assert CliRunner().invoke(create_app(), ARGUMENTS, input="n\n").exit_code == 1
    assert asyncio.run(is_halted(config))
    result = CliRunner().invoke(create_app(), ARGUMENTS, input="y\n")
    assert "Shard 0 resumes" in result.output
    assert not asyncio.run(is_halted(config, [LOST_CHECKPOINT]))


def test_unknown_shard_is_refused(config):
    with pytest.raises(ConfigError, match="from 0 to 0"):
        CliRunner().invoke(create_app(), [*ARGUMENTS, "--shard", "1", "--yes"], catch_exceptions=False)
