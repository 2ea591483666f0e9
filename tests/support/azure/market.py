"""Connects controllers in virtual time to the Azure fake, through the real provider."""

import re
from types import SimpleNamespace

from yarl import URL

from spotmesh.providers.azure.client import AzureProvider
from spotmesh.providers.azure.identity import create_vm_identity
from spotmesh.providers.azure.options import AzureOptions
from spotmesh.providers.azure.versions import get_api_version
from spotmesh.providers.base import SLOT_CREDENTIAL_VARIABLE, UnknownOutcomeError
from tests.support.azure.fake import MANAGEMENT_AUDIENCE, AzureFake, create_provider_options
from tests.support.control_plane.market import FakeMachine, FakeMarket

CALL_KINDS = {"GET": "list", "PUT": "launch", "DELETE": "terminate"}


class AzureMarket(FakeMarket):
    """Only the agents are FakeMarket's. An agent that exits has its machine deleted."""

    def __init__(self, world, region, behavior):
        super().__init__(world, region)
        self.fake = fake = AzureFake(behavior)
        fake.get_time, fake.schedule, fake.operation_duration_s = world.loop.time, world.schedule, 5.0
        fake.on_boot, fake.on_delete = self._start_agent, self._stop_agent
        self.vms_by_machine = {}

    def create_client(self, controller):
        region = self._region
        options = {"": AzureOptions(**create_provider_options())}
        provider = AzureProvider(self._world.config.name, region, ["1"], options, self._world.loop.time)

        async def send_request(method, path, query=None, body=None):
            url = URL(path)
            if not url.query:
                url = url.with_query({"api-version": get_api_version(path), **(query or {})})
            kind = CALL_KINDS[method]
            return await controller.send_call(
                region, kind, UnknownOutcomeError, self._call_fake, method, url, body
            )

        provider._api.send_request = send_request
        return provider

    def end_machine(self, machine, cause):
        super().end_machine(machine, cause)
        if cause == "unconfirmed":
            self.fake.delete_vm(self.vms_by_machine[machine].name)

    def _call_fake(self, method, url, body):
        headers = {"Authorization": f"Bearer {MANAGEMENT_AUDIENCE}"}
        request = SimpleNamespace(method=method, url=url, path=url.path, query=url.query, headers=headers)
        response = self.fake.create_response(request, body)
        return SimpleNamespace(
            status_code=response.status,
            content=response.body or b"",
            headers=response.headers,
            reason="",
            url=url,
        )

    def _start_agent(self, vm):
        world, priority = self._world, vm.body["properties"].get("priority", "")
        identity = create_vm_identity(self._region, vm.name, vm.vm_id, "1", priority, vm.body["tags"])
        machine = FakeMachine(identity, world.now, world.now + world.config.replica.load_time_s)
        machine.slot_credential = re.search(rf"{SLOT_CREDENTIAL_VARIABLE}=(\w+)", vm.custom_data)[1]
        self.machines.append(machine)
        self.vms_by_machine[machine] = vm
        world.schedule(1.0, self._run_agent, machine)

    def _stop_agent(self, vm):
        for machine in [machine for machine, item in self.vms_by_machine.items() if item is vm]:
            self.end_machine(machine, "deleted")
