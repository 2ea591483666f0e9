"""Serves a project, its token endpoint and its instances' metadata on loopback."""

import asyncio
import contextlib
import functools
import json
import time
import uuid

import pytest
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from spotmesh.providers.gce.api import GoogleApi
from spotmesh.providers.gce.client import GceProvider
from spotmesh.providers.gce.options import read_type_options
from tests.support.documents import create_config_document, load_test_config
from tests.support.ec2 import CLOSED_ADDRESS, serve_on_loopback
from tests.support.gce.compute import FakeApiError
from tests.support.gce.project import OPTIONS, OTHER_ZONE, PROJECT, ZONE, ProjectFake

LARGE_TYPE_OPTIONS = {
    "machine_type": "n1-standard-8",
    "accelerators": {"nvidia-tesla-t4": 2},
    "disk_size_gb": 200,
    "disk_type": "pd-ssd",
}


def load_gce_config(directory, changes=None, **options):
    directory = directory / uuid.uuid4().hex
    directory.mkdir()
    region_changes = {
        "machine_types": {"large": {"replica": create_config_document()["replica"]}},
        "regions.east.provider": "gce",
        "regions.east.zones": [ZONE, OTHER_ZONE],
        "regions.east.provider_options": OPTIONS | options,
        "regions.east.machine_types": {
            "large": {"spot_price": 1, "on_demand_price": 2, "provider_options": LARGE_TYPE_OPTIONS}
        },
        "regions.east.reservations": [
            {"reservation_id": "owned", "zone": ZONE, "replica_count": 1, "price": 1}
        ],
    }
    return load_test_config(directory, region_changes | (changes or {}), has_tls=True)


def answer_metadata_request(instance, request, ip_address, token):
    if request.headers.get("Metadata-Flavor") != "Google":
        return web.Response(status=403)
    items = instance.metadata_items | {
        "id": instance.id,
        "name": instance.body["name"],
        "zone": f"projects/123/zones/{instance.zone}",
        "network-interfaces/0/ip": ip_address,
        "attributes/?recursive=true": json.dumps(instance.attributes),
        "service-accounts/default/token": json.dumps({"access_token": token, "expires_in": 3599}),
    }
    text = items.get(request.path_qs.removeprefix("/computeMetadata/v1/instance/"))
    return web.Response(status=404 if text is None else 200, text=text)


class GceServer:
    def __init__(self, directory, project):
        self.project = project
        self.compute = project.compute
        self.token = "first-token"
        self.is_dropping_replies = False
        self.address = None
        self.providers = []
        self._directory = directory

    @property
    def endpoint_url(self):
        return f"http://{self.address}/{{api}}"

    def load_config(self, changes=None, **options):
        return load_gce_config(self._directory, changes, endpoint_url=self.endpoint_url, **options)

    def create_provider(self, service_name="chat", changes=None, get_time=time.monotonic, **options):
        config = self.load_config({"name": service_name} | (changes or {}), **options)
        options_by_type = read_type_options(config, "east")
        api = GoogleApi(options_by_type[""])
        self.providers.append(GceProvider(config, "east", options_by_type, api, get_time=get_time))
        return self.providers[-1]

    def store_secrets(self, secrets):
        self.project.secrets = {f"chat-{name.replace('.', '-')}": value for name, value in secrets.items()}

    async def handle_request(self, request):
        if request.path == "/token":
            return web.json_response({"access_token": self.token, "expires_in": 3599})
        if request.headers.get("Authorization") != f"Bearer {self.token}":
            return web.json_response(FakeApiError(401, "authError").document, status=401)
        _, api_name, path = request.path.split("/", 2)
        body = await request.json() if request.can_read_body else None
        status, content = self.project.handle_call(api_name, request.method, path, dict(request.query), body)
        if self.is_dropping_replies:
            request.transport.abort()
        return web.Response(status=status, body=content)


def create_environment(directory, address):
    """Return variables with which google-auth uses a fake key and the server at `address`, and no other."""
    key = {
        "type": "service_account",
        "project_id": PROJECT,
        "client_email": f"controller@{PROJECT}.iam.gserviceaccount.com",
        "private_key": _generate_private_key(),
        "token_uri": f"http://{address}/token",
    }
    (directory / "google-key.json").write_text(json.dumps(key))
    return {
        "GOOGLE_APPLICATION_CREDENTIALS": str(directory / "google-key.json"),
        "GCE_METADATA_HOST": CLOSED_ADDRESS,
        "GCE_METADATA_IP": CLOSED_ADDRESS,
        "NO_GCE_CHECK": "true",
        "no_proxy": "*",
    }


@functools.cache
def _generate_private_key():
    key = rsa.generate_private_key(public_exponent=65537, key_size=2048)
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()).decode()


@contextlib.asynccontextmanager
async def run_gce_server(directory, project=None):
    """Fails if any call violated the schema."""
    server = GceServer(directory, project or ProjectFake(time.time, asyncio.get_running_loop().call_later))
    async with serve_on_loopback(server.handle_request) as server.address:
        with pytest.MonkeyPatch.context() as patch:
            for name, value in create_environment(directory, server.address).items():
                patch.setenv(name, value)
            try:
                yield server
            finally:
                for provider in server.providers:
                    await provider.close()
    assert not server.project.schema_errors
