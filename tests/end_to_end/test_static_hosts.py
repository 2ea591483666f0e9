"""A service whose only replicas are on static hosts, with real agents and TLS."""

import asyncio
import contextlib
import sys

import aiohttp
import pytest

from spotmesh.sim.cluster.ports import PortReservation
from tests.support import model_server
from tests.support.clouds.static import create_static_region
from tests.support.service import API_KEY, MODEL, Release, Service
from tests.support.traffic import send_traffic

HOST_COUNT = 3


class StaticService(Service):
    async def _serve_market(self, region):
        """There is no market."""

    def start_host(self, release, name):
        arguments = ["spotmesh", "host", "--config", self.write_config(release), "--name", name]
        self.processes[name] = self._spawn(release, name, arguments)

    def run_operator_command(self, *arguments):
        return asyncio.to_thread(
            self.run_command, self.image, *arguments, "--config", self.write_config(self.image)
        )


@pytest.mark.scenario
@pytest.mark.timeout(900)
async def test_hosts_serve_through_a_crash_and_a_rollout_and_outlive_the_teardown(tmp_path):
    release = Release("current")
    service = StaticService(tmp_path, release, 0, 0)
    service.run_command(
        release, "certificate", "replica", "--ca-directory", "ca", "--output-directory", "replica"
    )
    tls = {key: path.replace("tls/", "replica/") for key, path in service.config["security"]["tls"].items()}
    host_release = Release("host", overrides={"security": service.config["security"] | {"tls": tls}})
    with contextlib.closing(PortReservation()) as ports:
        region = create_static_region({"rack": HOST_COUNT}, ports.allocate_ports(2 * HOST_COUNT))
        service.config |= {
            "min_ready_replicas": 2,
            "min_regions": 1,
            "max_replicas": HOST_COUNT,
            "regions": {"east": region},
            "engine": {
                "url": "http://127.0.0.1:{port}",
                "command": [sys.executable, model_server.__file__, "{port}"],
            },
        }
        service.config["replica"]["load_time_s"] = 10
        host_names = list(region["provider_options"]["hosts"])
        async with service:
            for name in host_names:
                service.start_host(host_release, name)
            await service.start_all_processes(release)
            await service.wait_for_status(lambda status: status["ready_replicas"] >= 2)
            assert "ok      host host-2" in await service.run_operator_command("validate", "--cloud")
            headers = {"Authorization": f"Bearer {API_KEY}"}
            async with (
                aiohttp.ClientSession(service.list_router_urls()[0], headers=headers) as session,
                send_traffic(session, MODEL) as outcomes,
            ):
                name = next(
                    x
                    for x in host_names
                    if "started an agent" in (tmp_path / f"logs/{x}.host.log").read_text()
                )
                service.processes[name].kill()
                service.processes[name].wait()
                service.start_host(host_release, name)
                await service.wait_for_status(
                    lambda status: (
                        status["ready_replicas"] >= 2
                        and any(item["action"] == "preempted" for item in status["decisions"])
                    )
                )
                await service.run_operator_command("rollout", "2", "--wait")
            assert outcomes["complete"] and outcomes.keys() <= {"complete", "refused"}, outcomes
            await service.run_operator_command("teardown", "--yes")
            assert all(service.processes[name].poll() is None for name in host_names)
