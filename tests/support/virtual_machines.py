"""Runs a real agent process for each running machine of a fake cloud, with a metadata service of its own."""

import asyncio
import base64
import contextlib
import functools
import json
import re
import time
from collections.abc import Callable
from datetime import UTC, datetime
from typing import NamedTuple

import boto3
from aiohttp import web

from spotmesh.providers.base import SLOT_CREDENTIAL_VARIABLE
from spotmesh.providers.ec2.api import create_filters
from tests.support.ec2 import serve_on_loopback
from tests.support.gce.server import answer_metadata_request

POLL_INTERVAL_S = 0.2
NOTICE_S = 5


class VirtualMachine(NamedTuple):
    startup_script: str
    handle_metadata_request: Callable
    send_notice: Callable
    """Announces a reclaim in NOTICE_S."""
    reclaim: Callable


class Ec2Machines:
    def __init__(self, proxy):
        self._proxy = proxy
        self._client = boto3.Session().client("ec2", region_name="us-east-1", endpoint_url=proxy.moto_url)
        self._foreign_volumes = self._client.describe_volumes()["Volumes"]
        """moto has one account for all tests of a process."""
        self._subnet_filter = {"subnet-id": next(iter(proxy.options.subnet_ids.values()))}

    async def list_running_machines(self):
        filters = create_filters(self._subnet_filter | {"instance-state-name": "running"})
        reply = await asyncio.to_thread(self._client.describe_instances, **filters)
        instances = (item for reservation in reply["Reservations"] for item in reservation["Instances"])
        return {item["InstanceId"]: self._create_machine(item) for item in instances}

    async def list_resources(self):
        """Omits the interface that a SubnetId implies: EC2 deletes it, and moto does not."""
        assert not any("NetworkInterface" in key for form in self._proxy.requests for key in form)
        reply = await asyncio.to_thread(self._client.describe_volumes)
        volumes = [volume for volume in reply["Volumes"] if volume not in self._foreign_volumes]
        return [*await self.list_running_machines(), *volumes]

    def _create_machine(self, instance):
        tags = {tag["Key"]: tag["Value"] for tag in instance["Tags"]}
        form = next(item for item in self._proxy.requests if item.get("ClientToken") == tags["spotmesh-slot"])
        items = {f"tags/instance/{name}": value for name, value in tags.items()} | {
            "tags/instance": "\n".join(tags),
            "instance-id": instance["InstanceId"],
            "instance-life-cycle": instance.get("InstanceLifecycle", "on-demand"),
            "local-ipv4": "127.0.0.1",
            "placement/availability-zone": instance["Placement"]["AvailabilityZone"],
        }

        async def handle_request(request):
            text = "token" if request.method == "PUT" else items.get(request.path.partition("meta-data/")[2])
            return web.Response(status=200 if text else 404, text=text)

        def send_notice():
            deadline = datetime.fromtimestamp(time.time() + NOTICE_S, UTC)
            items["spot/instance-action"] = json.dumps({"action": "terminate", "time": deadline.isoformat()})

        reclaim = functools.partial(self._client.terminate_instances, InstanceIds=[instance["InstanceId"]])
        return VirtualMachine(
            base64.b64decode(form["UserData"]).decode(), handle_request, send_notice, reclaim
        )


class GceMachines:
    def __init__(self, server):
        self._compute = server.compute

    async def list_running_machines(self):
        instances = self._compute.instances.values()
        return {item.id: self._create_machine(item) for item in instances if item.status == "RUNNING"}

    async def list_resources(self):
        return self._compute.list_resources()

    def _create_machine(self, instance):
        async def handle_request(request):
            return answer_metadata_request(instance, request, "127.0.0.1", "")

        return VirtualMachine(
            instance.attributes["startup-script"],
            handle_request,
            lambda: instance.metadata_items.update(preempted="TRUE"),
            lambda: self._compute.preempt_instance(instance, 0),
        )


class AzureMachines:
    def __init__(self, fake):
        self._fake = fake

    async def list_running_machines(self):
        return {
            vm.vm_id: VirtualMachine(
                vm.custom_data,
                functools.partial(self._fake.handle_metadata_request, vm),
                functools.partial(vm.add_event, "Preempt", NOTICE_S),
                functools.partial(self._fake.reclaim_vm, vm, 0),
            )
            for vm in self._fake.vms.values()
            if vm.power_state == "running"
        }

    async def list_resources(self):
        return self._fake.list_resources()


class AgentRunner:
    """The bootstrap modules are not run, because each machine needs a configuration with its own ports."""

    def __init__(self, cloud, start_agent):
        """start_agent takes a machine's key, metadata address and environment, and returns a Popen."""
        self.machines = {}
        self._cloud = cloud
        self._start_agent = start_agent
        self._stacks = {}

    async def run(self):
        try:
            while True:
                machines = await self._cloud.list_running_machines()
                for key in self.machines.keys() - machines.keys():
                    del self.machines[key]
                    await self._stacks.pop(key).aclose()
                for key in machines.keys() - self.machines.keys():
                    await self._boot_machine(key, machines[key])
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            for stack in self._stacks.values():
                await stack.aclose()

    async def _boot_machine(self, key, machine):
        stack = self._stacks[key] = contextlib.AsyncExitStack()
        address = await stack.enter_async_context(serve_on_loopback(machine.handle_metadata_request))
        credential = re.search(f"{SLOT_CREDENTIAL_VARIABLE}=(.*)", machine.startup_script)[1]
        process = self._start_agent(key, address, {SLOT_CREDENTIAL_VARIABLE: credential})
        stack.callback(process.wait)
        stack.callback(process.kill)
        self.machines[key] = machine
