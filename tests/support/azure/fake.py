"""Resource Manager, Key Vault, the price list, the token service and each machine's metadata service."""

import asyncio
import contextlib
import os
import time
from email.utils import formatdate

from aiohttp import web

from spotmesh.providers.azure.client import AzureProvider
from spotmesh.providers.azure.options import read_type_options
from tests.support.azure import account
from tests.support.azure.model import DISKS_PATH, INTERFACES_PATH, VMS_PATH, Behavior, ResourceGroup
from tests.support.azure.schema import load_operations, validate_operation, validate_value
from tests.support.documents import create_config_document, load_test_config
from tests.support.ec2 import CLOSED_ADDRESS, serve_on_loopback

MANAGEMENT_AUDIENCE, VAULT_AUDIENCE = "https://management.azure.com", "https://vault.azure.net"


def create_environment(address=CLOSED_ADDRESS):
    """With these variables, DefaultAzureCredential asks only `address`, and never the metadata address."""
    return {
        "AZURE_TOKEN_CREDENTIALS": "ManagedIdentityCredential",
        "IDENTITY_ENDPOINT": f"http://{address}/token",
        "IDENTITY_HEADER": "testing",
    }


def patch_environment(patch, address=CLOSED_ADDRESS):
    for name in [name for name in os.environ if name.startswith(("AZURE_", "IDENTITY_", "MSI_", "IMDS_"))]:
        patch.delenv(name)
    for name, value in create_environment(address).items():
        patch.setenv(name, value)


def create_provider_options(address=CLOSED_ADDRESS):
    """Every endpoint is on loopback, so that no test can reach Azure."""
    return {
        "subscription_id": account.SUBSCRIPTION_ID.rpartition("/")[2],
        "resource_group": account.GROUP_ID.rpartition("/")[2],
        "location": account.LOCATION,
        "vm_size": account.DEFAULT_SIZE,
        "image_id": account.IMAGE_ID,
        "subnet_id": account.SUBNET_ID,
        "identity_id": account.IDENTITY_ID,
        "vault_id": account.VAULT_ID,
        "ssh_public_key": "ssh-ed25519 AAAA",
        "endpoint_url": f"http://{address}",
        "vault_url": f"http://{address}",
        "prices_url": f"http://{address}/prices",
        "metadata_address": CLOSED_ADDRESS,
        "timeout_s": 60,
    }


def load_azure_config(directory, address=CLOSED_ADDRESS, changes=None, **options):
    large_type = {
        "spot_price": 20,
        "on_demand_price": 60,
        "provider_options": {"vm_size": account.LARGE_SIZE},
    }
    region_changes = {
        "machine_types": {"large": {"replica": create_config_document()["replica"]}},
        "regions.east.provider": "azure",
        "regions.east.zones": ["1", "2", "regional"],
        "regions.east.provider_options": create_provider_options(address) | options,
        "regions.east.machine_types": {"large": large_type},
    }
    directory.mkdir(exist_ok=True)
    return load_test_config(directory, region_changes | (changes or {}), has_tls=True)


def create_error(status, code, message="injected"):
    return web.json_response({"error": {"code": code, "message": message}}, status=status)


def create_token(audience):
    expires_on = str(int(time.time()) + 3600)
    return web.json_response(
        {"access_token": audience.rstrip("/"), "expires_on": expires_on, "resource": audience}
    )


class AzureFake(ResourceGroup):
    def __init__(self, behavior):
        super().__init__(behavior)
        self.address = None
        self.page_size = 100
        self.operation_duration_s = 0.02
        self.documents = account.create_documents()
        self.permissions = [{"actions": ["*"], "notActions": []}]
        self.secrets = {}
        self.meters = []
        self.errors = {}
        """Maps a substring of `METHOD PATH` to the (status, code) with which those calls fail."""
        self.is_dropping_replies = False
        self.requests = []
        self.invalid_requests = []

    def schedule(self, delay_s, callback, *arguments):
        asyncio.get_running_loop().call_later(delay_s, callback, *arguments)

    def reclaim_vm(self, vm, notice_s):
        vm.add_event("Preempt", notice_s)
        self.schedule(notice_s, self._evict_vm, vm)

    async def handle_request(self, request):
        response = self.create_response(request, await request.json() if request.method == "PUT" else None)
        if self.is_dropping_replies and request.path != "/token":
            request.transport.abort()
        return response

    def create_response(self, request, body):
        if request.path == "/token" and "/token" not in self.errors:
            return create_token(request.query["resource"])
        self.requests.append(call := f"{request.method} {request.path}")
        error = next((error for text, error in self.errors.items() if text in call), None)
        response = create_error(*error) if error else self._dispatch_request(request, body)
        response.headers["Date"] = formatdate(self.get_time(), usegmt=True)
        return response

    async def handle_metadata_request(self, vm, request):
        path, version = request.path.removeprefix("/metadata/"), request.query.get("api-version")
        if request.headers.get("Metadata") != "true" or version is None:
            return web.Response(status=400)
        if path == "identity/oauth2/token":
            is_assigned = request.query["msi_res_id"] in vm.body["identity"]["userAssignedIdentities"]
            return create_token(request.query["resource"]) if is_assigned else web.Response(status=400)
        if path == "scheduledevents":
            if version == "2024-07-09" and self.behavior.lacks_preview_events:
                return web.Response(status=400)
            events = [x for x in vm.events if version == "2024-07-09" or "Rebalance" not in x["EventType"]]
            return web.json_response({"DocumentIncarnation": len(events), "Events": events})
        documents = {
            "instance/network/interface/0/ipv4/ipAddress/0": {"privateIpAddress": vm.private_address},
            "instance/compute": {
                "name": vm.name,
                "vmId": vm.vm_id,
                "resourceId": vm.id,
                "zone": "".join(vm.body.get("zones", [])),
                "priority": vm.body["properties"].get("priority", ""),
                "tagsList": [{"name": name, "value": value} for name, value in vm.body["tags"].items()],
            },
        }
        return web.json_response(documents[path]) if path in documents else web.Response(status=404)

    def _evict_vm(self, vm):
        if self.vms.get(vm.name) is vm:
            self.remove_vm(vm)

    def _dispatch_request(self, request, body):
        path, query = request.path, {key: value for key, value in request.query.items() if key != "page"}
        if path == "/prices":
            meters = [
                item for item in self.meters if f"armSkuName eq '{item['armSkuName']}'" in query["$filter"]
            ]
            return self._create_page(request, meters, "Items", "NextPageLink")
        try:
            validate_operation(request.method, path, query)
            if body is not None:
                validate_value(body)
        except ValueError as error:
            self.invalid_requests.append(str(error))
            return create_error(400, "BadRequest", str(error))
        audience = VAULT_AUDIENCE if path.startswith("/secrets/") else MANAGEMENT_AUDIENCE
        if request.headers.get("Authorization") != f"Bearer {audience}":
            return create_error(401, "InvalidAuthenticationToken")
        parent_path, _, name = path.rpartition("/")
        if parent_path == "/secrets":
            is_stored = name in self.secrets
            return (
                web.json_response({"value": self.secrets[name]})
                if is_stored
                else create_error(404, "SecretNotFound")
            )
        if parent_path == VMS_PATH and request.method == "PUT":
            return self._put_vm(name, body)
        if request.method == "DELETE":
            return self.delete_vm(name) if parent_path == VMS_PATH else self._delete_resource(path)
        document = self._get_document(path, query)
        if isinstance(document, list):
            return self._create_page(request, document)
        return create_error(404, "ResourceNotFound") if document is None else web.json_response(document)

    def _get_document(self, path, query):
        vms = {vm.id: vm for vm in self.vms.values() if self.is_visible(vm)}
        if path == VMS_PATH:
            return [vm.build_resource() for vm in vms.values()]
        if path in vms:
            return vms[path].build_resource(has_instance_view=query.get("$expand") == "instanceView")
        if path in (DISKS_PATH, INTERFACES_PATH):
            return [self.describe_resource(key) for key in self.resources if key.startswith(path)]
        if path in self.resources:
            return self.describe_resource(path)
        return self.permissions if path.endswith("/permissions") else self.documents.get(path)

    def _create_page(self, request, items, items_key="value", link_key="nextLink"):
        index = int(request.query.get("page", 0))
        page = {items_key: items[index * self.page_size : (index + 1) * self.page_size]}
        if (index + 1) * self.page_size < len(items):
            page[link_key] = str(request.url.update_query(page=index + 1))
        return web.json_response(page)

    def _put_vm(self, name, body):
        if name in self.vms:
            return web.json_response(self.vms[name].build_resource())
        vm = self.create_vm(name, body)
        self.schedule(self.operation_duration_s, self.complete_operation, vm)
        if vm.error and self.behavior.refuses_in_reply:
            return create_error(409, *vm.error)
        return web.json_response(vm.build_resource(), status=201)

    def delete_vm(self, name):
        vm = self.vms.get(name)
        if vm is None or not self.is_visible(vm):
            return web.Response(status=204)
        if vm.state == "Creating" and self.behavior.rejects_deletion_while_creating:
            return create_error(409, "OperationNotAllowed", "another operation is in progress")
        vm.state = "Deleting"
        self.schedule(self.operation_duration_s, self.complete_operation, vm)
        return web.Response(status=202)

    def _delete_resource(self, resource_id):
        if resource_id not in self.resources:
            return web.Response(status=204)
        if self.is_attached(resource_id):
            return create_error(400, "NicInUse")
        if self.is_reserved(resource_id):
            return create_error(400, "NicReservedForAnotherVm")
        del self.resources[resource_id]
        return web.Response(status=202)


@contextlib.asynccontextmanager
async def run_azure_fake(directory, patch, behavior=None):
    """Yield the fake, with `config` and `create_provider`. Fail if it has received an invalid request."""
    fake, providers = AzureFake(behavior or Behavior()), []
    fake.directory = directory
    load_operations()

    def create_provider(service_name="chat"):
        zones, options_by_type = fake.config.regions["east"].zones, read_type_options(fake.config, "east")
        providers.append(AzureProvider(service_name, "east", zones, options_by_type, fake.get_time))
        return providers[-1]

    async with serve_on_loopback(fake.handle_request) as fake.address:
        patch_environment(patch, fake.address)
        fake.config, fake.create_provider = load_azure_config(directory, fake.address), create_provider
        try:
            yield fake
        finally:
            for provider in providers:
                await provider.close()
    assert fake.invalid_requests == []
