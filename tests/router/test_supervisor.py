import asyncio
import contextlib
import json
import os
import signal

import msgspec
import pytest

from spotmesh.config.base import ConfigError
from spotmesh.protocol.control import ControllerInput
from spotmesh.router.supervisor import REPORT_INTERVAL_S, serve_router
from spotmesh.runtime.admin import call_admin
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, accept_links
from tests.support.data_plane import create_config, wait_until
from tests.support.etcd import reserve_address


class ControllerEnd(Link):
    decoder = msgspec.msgpack.Decoder(ControllerInput)

    def __init__(self, reports):
        super().__init__()
        self._reports = reports

    def handle_message(self, message):
        self._reports.append(message)


async def wait_for_worker_pid(config):
    async with asyncio.timeout(60):
        while True:
            status = json.loads(
                await call_admin(config.routers["router"].admin_address, config.security, "/status")
            )
            if not any("starting" in reason for reason in status["reasons"]):
                return status["worker_pids"][0]
            await asyncio.sleep(0.1)


async def test_paused_worker_causes_a_gap_in_the_demand_reports(tmp_path):
    address, reports = reserve_address(), []
    config = create_config(
        tmp_path,
        router={"worker_count": 1},
        controllers={"controller": {"address": address, "admin_address": reserve_address()}},
    )
    async with await accept_links(address, load_credentials(config.security), lambda: ControllerEnd(reports)):
        router = asyncio.create_task(serve_router(config, "router"))
        try:
            await wait_until(lambda: reports)
            worker_pid = await wait_for_worker_pid(config)
            os.kill(worker_pid, signal.SIGSTOP)
            await asyncio.sleep(5 * REPORT_INTERVAL_S)
            os.kill(worker_pid, signal.SIGCONT)
            reports.clear()
            await wait_until(lambda: reports)
            assert reports[0].interval_s > 2 * REPORT_INTERVAL_S
        finally:
            router.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await router


async def test_unavailable_worker_cpu_is_a_configuration_error(tmp_path):
    config = create_config(tmp_path, router={"worker_count": 1, "worker_cpus": [8191]})
    with pytest.raises(ConfigError, match="worker_cpus: CPU 8191 is not available"):
        await serve_router(config, "router")
