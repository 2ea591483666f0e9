"""`spotmesh apply`, a canary and SIGHUP on a running service with etcd and TLS, under load."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess

import httpx2
import openai
import pytest
import yaml

from spotmesh.client.transport import AsyncResumingTransport
from spotmesh.config.base import split_address
from spotmesh.protocol.canary import Canary, TrafficSplit
from spotmesh.protocol.openai import parse_request
from spotmesh.router.auth.api_keys import describe_key
from spotmesh.router.balancing.revision_groups import RevisionGroups
from tests.support.cluster import build_command
from tests.support.service import API_KEY, MODEL, Release, Service
from tests.support.store_members import wait_until

RELEASE = Release("current")

pytestmark = [pytest.mark.scenario, pytest.mark.filterwarnings("ignore::DeprecationWarning")]


@contextlib.asynccontextmanager
async def send_load(service):
    """Yield the regions that have served. Any failed request is raised."""
    regions, stopped, urls = set(), asyncio.Event(), service.list_router_urls()

    async def send_requests(client):
        while not stopped.is_set():
            prompt = os.urandom(8).hex()
            reply = await client.completions.with_raw_response.create(
                model=MODEL, prompt=prompt, max_tokens=10
            )
            assert reply.parse().usage.completion_tokens == 10
            regions.add(reply.headers["spotmesh-region"])

    async with (
        httpx2.AsyncClient(transport=AsyncResumingTransport(urls)) as http,
        asyncio.TaskGroup() as tasks,
    ):
        client = openai.AsyncOpenAI(
            base_url=f"{urls[0]}/v1", api_key=API_KEY, max_retries=0, http_client=http
        )
        for _ in range(6):
            tasks.create_task(send_requests(client))
        yield regions
        stopped.set()


async def run_command(service, document, *arguments):
    """The operator's copy of the file is not the one that the processes read."""
    (path := service.directory / "edited.yaml").write_text(yaml.safe_dump(document))
    command = build_command(*arguments, "--config", path)
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def fetch_revisions(url, turn_count):
    """Return the revision that answers each of 40 conversations."""
    turns = [{"role": "assistant", "content": "Yes."}, {"role": "user", "content": "More."}] * (
        turn_count - 1
    )
    concurrency = asyncio.Semaphore(10)

    async def fetch_revision(index):
        async with concurrency:
            messages = [{"role": "user", "content": f"Topic {index}"}, *turns]
            reply = await client.chat.completions.with_raw_response.create(
                model=MODEL, messages=messages, max_tokens=1
            )
        return reply.headers["spotmesh-revision"]

    async with openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=API_KEY, max_retries=5) as client:
        return await asyncio.gather(*map(fetch_revision, range(40)))


async def wait_for_revisions(url, turn_count, expected_revisions):
    """A router links to a new replica only after the controller has listed it."""

    async def has_expected_revisions():
        return await fetch_revisions(url, turn_count) == expected_revisions

    await wait_until(has_expected_revisions, 120)


def list_expected_revisions(canary):
    groups, revisions = RevisionGroups(), []
    groups.split = TrafficSplit(canary)
    for index in range(40):
        body = json.dumps({"model": MODEL, "messages": [{"role": "user", "content": f"Topic {index}"}]})
        request = parse_request("chat", body.encode(), MODEL, 100, describe_key(API_KEY.encode()))
        groups.assign_group(request)
        revisions.append(canary.revision if request.is_canary else "1")
    return revisions


async def fetch_serial_number(service, address):
    context = ssl.create_default_context(cafile=service.directory / "tls/ca.crt")
    _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
    with contextlib.closing(writer):
        return writer.get_extra_info("peercert")["serialNumber"]


async def test_applied_settings_outlast_the_leader_and_a_router(tmp_path):
    async with Service(tmp_path, RELEASE, 1, 0) as service:
        service.config["replica"]["load_time_s"] = 2
        east, west = (service.config["regions"][name] for name in ("east", "west"))
        initial = {"regions": {"east": east}, "min_regions": 1, "min_ready_replicas": 2}
        release = Release("initial", overrides=initial)
        await service.start_all_processes(release)
        await service.wait_for_status(lambda status: status["ready_replicas"] >= 2)
        document = service.config | {"regions": {"east": east, "west": west}, "min_regions": 2}
        document |= {"ttft_target_s": 2, "limits": {"max_body_bytes": 5000}}
        document["schedules"] = {"mondays": {"cron": "0 7 * * MON", "replicas": 1, "duration_s": 60}}
        async with send_load(service) as regions:
            for change, message in [
                ({"max_replicas": 1}, "exceeds max_replicas"),
                ({"regions": {"east": east, "west": west | {"provider": "missing"}}}, "not installed"),
                ({"regions": {"east": east | {"provider": "static"}, "west": west}}, "cordon east"),
            ]:
                result = await run_command(service, document | change, "apply")
                assert (result.returncode, message in result.stderr) == (2, True), result.stderr
            result = await run_command(service, document, "apply", "--dry-run")
            assert "~ min_ready_replicas: 2 -> 4" in result.stdout
            assert (
                json.loads(await service.fetch("controller", "controller-1", "/configuration"))["version"]
                == 0
            )

            status = await service.wait_for_status(lambda _: True)
            killed = {"controller": status["leader"], "router": "router-1"}
            for name in killed.values():
                os.killpg(service.processes[name].pid, signal.SIGKILL)
            result = await run_command(service, document, "apply")
            assert result.returncode == 0, result.stderr
            assert "+ regions.west" in result.stdout
            assert "~ ttft_target_s: 1.5 -> 2.0 (still in" in result.stdout.partition("need a restart")[2]
            assert "Applied in 2 of 4" in result.stdout
            status = await service.wait_for_status(
                lambda status: status["ready_replicas"] >= 4 and status["ready_regions"] == 2
            )
            await wait_until(lambda: asyncio.sleep(0, "west" in regions), 120)

            result = await run_command(service, document, "rollout", "2", "--traffic-share", "0.25", "--wait")
            assert result.returncode == 0, result.stdout + result.stderr
            expected_revisions = list_expected_revisions(Canary("2", 0.25))
            assert 4 <= expected_revisions.count("2") <= 16
            await wait_for_revisions(service.list_router_urls()[1], 1, expected_revisions)

            # These two start from the earlier file, and then are the only ones.
            for role, name in killed.items():
                await service.start_processes(release, role, [name])
            for name in (status["leader"], "router-2"):
                os.killpg(service.processes[name].pid, signal.SIGKILL)
            status = await service.wait_for_status(lambda status: status["leader"] == killed["controller"])
            assert (status["min_ready_replicas"], status["ready_regions"]) == (4, 2)
            async with httpx2.AsyncClient(headers={"x-api-key": API_KEY}) as client:
                reply = await client.post(
                    f"{service.list_router_urls()[0]}/v1/completions", content=b" " * 6000
                )
            assert reply.status_code == 413
            await wait_for_revisions(service.list_router_urls()[0], 2, expected_revisions)
            await service.wait_for_status(
                lambda status: status["traffic"]["by_revision"].keys() == {"1", "2"}
            )
            assert "canary 2 gets 25%" in (await run_command(service, document, "status")).stdout
            metrics = await service.fetch("router", "router-1", "/metrics")
            assert b'spotmesh_router_revision_ttft_seconds_count{revision="2"}' in metrics
            assert (await run_command(service, document, "rollout", "1")).returncode == 0
            await wait_for_revisions(service.list_router_urls()[0], 3, ["1"] * 40)

            # This time the leader takes the change, which removes a region.
            document |= {"min_regions": 1, "min_ready_replicas": 2, "policy": {"name": "on-demand"}}
            for arguments in (["apply"], ["cordon", "west", "--wait"]):
                assert (await run_command(service, document, *arguments)).returncode == 0
            result = await run_command(service, document | {"regions": {"east": east}}, "apply")
            assert "- regions.west" in result.stdout, result.stderr
            await service.wait_for_status(lambda status: list(status["regions"]) == ["east"])


async def test_sighup_reloads_certificates_and_ends_no_process(tmp_path):
    async with Service(tmp_path, RELEASE, 1, 0) as service:
        service.config |= {"min_ready_replicas": 2}
        service.config["replica"]["load_time_s"] = 2
        certificate = {"certificate_file": "tls/node.crt", "key_file": "tls/node.key"}
        service.entries["router"]["router-2"]["tls"] = certificate
        await service.start_all_processes(RELEASE)
        await service.wait_for_status(lambda status: status["ready_replicas"] >= 2)
        addresses = [
            entry["admin_address"] for entries in service.entries.values() for entry in entries.values()
        ]
        addresses.append(service.entries["router"]["router-2"]["address"])
        old_number = await fetch_serial_number(service, addresses[0])

        async def has_new_certificates():
            return old_number not in [await fetch_serial_number(service, address) for address in addresses]

        service.list_router_urls = lambda: Service.list_router_urls(service)[:1]
        async with send_load(service) as regions:
            directories = ("--ca-directory", "ca", "--output-directory", "renewed")
            service.run_command(RELEASE, "certificate", "node", "--host", "127.0.0.1", *directories)
            shutil.copytree(tmp_path / "renewed", tmp_path / "tls", dirs_exist_ok=True)
            processes = [*service.processes.values(), *service.machines.values()]
            for process in processes:
                process.send_signal(signal.SIGHUP)
            await wait_until(has_new_certificates, 60)
            regions.clear()
            assert (
                await run_command(service, service.config | {"max_replicas": 11}, "apply")
            ).returncode == 0
            await wait_until(lambda: asyncio.sleep(0, regions), 60)
        assert [process.poll() for process in service.processes.values()] == [None] * len(service.processes)
        assert all(process.poll() != -signal.SIGHUP for process in processes)
