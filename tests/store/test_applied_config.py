import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.live import extract_live_settings
from spotmesh.store.applied_config import (
    CONFIGURATION_KEY,
    AppliedSettings,
    ConfigFollower,
    SupersededSettingsError,
)
from spotmesh.store.base import Delete, Put, read_value
from spotmesh.store.factory import open_store
from tests.config.test_live_settings import CONTROLLERS
from tests.support.data_plane import create_config, wait_until


@contextlib.asynccontextmanager
async def start_follower(config, refused_count=None):
    async def adopt_config(new_config):
        if new_config.max_replicas == refused_count:
            raise ConfigError("the provider is not installed")

    store = open_store(config.control_store, config.security)
    follower = ConfigFollower(config, store, adopt_config)
    task = asyncio.create_task(follower.run())
    try:
        await wait_until(lambda: follower.is_current)
        yield follower, store
    finally:
        task.cancel()
        await asyncio.wait([task])
        await store.close()


@pytest.fixture
def config(tmp_path):
    return create_config(tmp_path, controllers=CONTROLLERS)


def create_settings(config, max_replicas):
    return extract_live_settings(replace(config, max_replicas=max_replicas))


async def test_repeated_change_applies_once_and_a_delayed_one_undoes_nothing(config):
    async with start_follower(config) as (follower, _):
        version = await follower.store_settings(create_settings(config, 20), 0)
        assert await follower.store_settings(create_settings(config, 20), 0) == version
        await follower.store_settings(create_settings(config, 30), version)
        with pytest.raises(SupersededSettingsError):
            await follower.store_settings(create_settings(config, 20), 0)
    async with start_follower(config) as (restarted_follower, _):
        assert restarted_follower.config.max_replicas == 30


@pytest.mark.parametrize("write", [Delete(CONFIGURATION_KEY), Put(CONFIGURATION_KEY, b"\xff")])
async def test_lost_or_damaged_settings_are_restored(config, write):
    async with start_follower(config) as (follower, store):
        await follower.store_settings(create_settings(config, 20), 0)
        await wait_until(lambda: follower.config.max_replicas == 20)
        value = await read_value(store, CONFIGURATION_KEY)
        await store.commit([], [write])
        async with asyncio.timeout(30):
            while await read_value(store, CONFIGURATION_KEY) != value:
                await asyncio.sleep(0.01)
        assert follower.config.max_replicas == 20


async def test_process_that_cannot_use_the_settings_keeps_its_own_and_says_so(config):
    async with start_follower(config, refused_count=20) as (follower, _):
        version = await follower.store_settings(create_settings(config, 20), 0)
        await wait_until(lambda: follower.build_report().version == version)
        assert (follower.config, "not installed" in follower.error) == (config, True)
        await follower.store_settings(create_settings(config, 30), version)
        await wait_until(lambda: follower.config.max_replicas == 30)
        assert follower.error is None


async def test_backup_replaces_only_older_stored_settings(config):
    async with start_follower(config) as (follower, _):
        version = await follower.store_settings(create_settings(config, 20), 0)
        await wait_until(lambda: follower.config.max_replicas == 20)
        assert (
            follower.merge_backup(AppliedSettings(version - 1, create_settings(config, 10))).version
            == version
        )
        follower.merge_backup(AppliedSettings(version + 1, create_settings(config, 30)))
        assert not follower.is_current
        await wait_until(lambda: follower.is_current)
    async with start_follower(config) as (restarted_follower, _):
        assert restarted_follower.config.max_replicas == 30
