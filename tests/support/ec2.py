"""EC2 on loopback: moto behind a proxy that adds client tokens and errors, which moto lacks."""

import contextlib
import uuid

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from spotmesh.providers.ec2.client import Ec2Provider
from spotmesh.providers.ec2.options import read_options
from spotmesh.providers.tags import SLOT_TAG
from tests.support.documents import load_test_config

ZONE = "us-east-1a"
CLOSED_ADDRESS = "127.0.0.1:1"


@contextlib.asynccontextmanager
async def serve_on_loopback(handler):
    runner = web.ServerRunner(web.Server(handler, access_log=None), shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        yield f"127.0.0.1:{runner.addresses[0][1]}"
    finally:
        await runner.cleanup()


def load_ec2_config(directory, changes=None, **options):
    """Every endpoint defaults to a closed loopback port, so that no test can reach AWS."""
    defaults = {
        "aws_region": "us-east-1",
        "image_id": "ami-12345678",
        "instance_type": "g5.xlarge",
        "subnet_ids": {ZONE: "subnet-1"},
        "security_group_ids": ["sg-1"],
        "instance_profile": "replica",
        "parameter_path": "/spotmesh/chat",
        "endpoint_url": f"http://{CLOSED_ADDRESS}",
        "ssm_endpoint_url": f"http://{CLOSED_ADDRESS}",
        "metadata_address": CLOSED_ADDRESS,
        "timeout_s": 60,
    }
    region_changes = {
        "regions.east.provider": "ec2",
        "regions.east.zones": [ZONE],
        "regions.east.provider_options": defaults | options,
    }
    return load_test_config(directory, region_changes | (changes or {}), has_tls=True)


class Ec2Proxy:
    def __init__(self, moto_url):
        self.moto_url = moto_url
        self.service_suffix = uuid.uuid4().hex[:8]
        self.requests = []
        self.errors = {}
        """Maps an action to the (status, code) with which it fails."""
        self.responses = {}
        """Maps an action that moto lacks to the body of its response."""
        self.failing_zone = None
        """Listings fail unless they are filtered to another zone, or name instances."""
        self.can_filter_zones = True
        """Whether that filter avoids the failure, which AWS does not document."""
        self.body_replacements = {}
        self.is_dropping_replies = False
        self.now = 0.0
        self.options = None
        self.providers = []
        self._launches = {}

    def create_provider(self, service_name="chat"):
        name = f"{service_name}-{self.service_suffix}"
        options_by_type = {"": self.options, "large": replace(self.options, instance_type="p4d.24xlarge")}
        self.providers.append(Ec2Provider(name, "east", options_by_type, lambda: self.now))
        return self.providers[-1]

    async def handle_request(self, request):
        form = dict(await request.post())
        self.requests.append(dict(form))
        if form["Action"] in self.errors:
            return self._create_error(*self.errors[form["Action"]])
        if form["Action"] in self.responses:
            return web.Response(text=self.responses[form["Action"]])
        filtered_zone = form.get("Filter.2.Value.1") if self.can_filter_zones else None
        if self.failing_zone and "InstanceId.1" not in form and filtered_zone in (None, self.failing_zone):
            return self._create_error(503, "Unavailable")
        if form.get("Filter.1.Name") == "client-token":
            form["Filter.1.Name"] = f"tag:{SLOT_TAG}"
        if form.get("ClientToken") in self._launches:
            first_form, status, body = self._launches[form["ClientToken"]]
            if form != first_form:
                return self._create_error(400, "IdempotentParameterMismatch")
        else:
            headers = {"Authorization": request.headers["Authorization"]}
            async with aiohttp.request("POST", self.moto_url, data=form, headers=headers) as response:
                status, body = response.status, await response.read()
            if "ClientToken" in form:
                self._launches[form["ClientToken"]] = form, status, body
        if self.is_dropping_replies:
            request.transport.abort()
        for old_text, new_text in self.body_replacements.items():
            body = body.replace(old_text, new_text)
        return web.Response(status=status, body=body)

    def _create_error(self, status, code):
        error = f"<Error><Code>{code}</Code><Message>injected</Message></Error>"
        return web.Response(status=status, text=f"<Response><Errors>{error}</Errors></Response>")


@contextlib.asynccontextmanager
async def run_ec2_proxy(directory, moto_url, network_options):
    proxy = Ec2Proxy(moto_url)
    async with serve_on_loopback(proxy.handle_request) as address:
        config = load_ec2_config(directory, endpoint_url=f"http://{address}", **network_options)
        proxy.options = read_options(config, "east")
        try:
            yield proxy
        finally:
            for provider in proxy.providers:
                await provider.close()
