"""`spotmesh apply` against a controller's real endpoint, whose copy of the settings is stale."""

from unittest.mock import AsyncMock, Mock

import pytest
import typer
from msgspec.structs import replace

from spotmesh.cli import apply
from spotmesh.config.controller import ControllerConfig
from spotmesh.config.live import extract_live_settings
from spotmesh.controller.admin.configuration import create_configuration_routes
from spotmesh.runtime.admin import serve_admin
from spotmesh.store.applied_config import ConfigFollower
from spotmesh.store.base import StoreUnavailableError, read_value
from spotmesh.store.factory import open_store
from tests.support.data_plane import create_config
from tests.support.etcd import reserve_address


@pytest.mark.parametrize("is_dry_run", [False, True])
@pytest.mark.parametrize("reaches_store", [False, True])
async def test_file_that_equals_a_stale_copy_is_not_confirmed(
    tmp_path, monkeypatch, reaches_store, is_dry_run
):
    address = reserve_address()
    config = create_config(tmp_path, controllers={"one": ControllerConfig(reserve_address(), address)})
    store = open_store(config.control_store, config.security)
    follower = ConfigFollower(config, store, AsyncMock())
    version = await follower.store_settings(extract_live_settings(config), 0)
    await follower._handle_value(await read_value(store, "configuration/applied"))
    await follower.store_settings(extract_live_settings(replace(config, max_replicas=20)), version)
    if not reaches_store:
        follower._store = Mock(read_range=AsyncMock(side_effect=StoreUnavailableError))
    monkeypatch.setattr(apply, "read_config", lambda path: config)
    routes = create_configuration_routes(follower, AsyncMock())
    async with serve_admin(
        address, config.security, get_unready_reason=lambda: None, collect_metrics=list, routes=routes
    ):
        with pytest.raises(typer.Exit) as error:
            await apply._apply_file(tmp_path, is_dry_run=is_dry_run)
    assert error.value.exit_code == 1
    await store.close()
