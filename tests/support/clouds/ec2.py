import contextlib

import boto3

from spotmesh.protocol.slots import Offering
from spotmesh.providers.ec2.api import create_filters
from spotmesh.providers.tags import SERVICE_TAG
from tests.support.ec2 import ZONE, run_ec2_proxy


class Ec2Cloud:
    zone = ZONE
    lists_terminated_machines = True
    extended_offerings = (
        Offering("east", ZONE, "spot", "large"),
        Offering("east", ZONE, "on-demand", "", "cr-1"),
    )

    def __init__(self, proxy):
        self.create_provider = proxy.create_provider
        self._proxy = proxy

    def inject_fault(self, patch, fault):
        if fault == "lost_reply":
            patch.setattr(self._proxy, "is_dropping_replies", True)
            return
        error = {
            "stockout": (500, "InsufficientInstanceCapacity"),
            "throttling": (503, "RequestLimitExceeded"),
            "error": (503, "Unavailable"),
        }[fault]
        actions = ("RunInstances", "DescribeInstances", "TerminateInstances")
        patch.setattr(self._proxy, "errors", dict.fromkeys(actions, error))

    async def list_resources(self):
        client = boto3.Session().client("ec2", region_name="us-east-1", endpoint_url=self._proxy.moto_url)
        filters = {
            f"tag:{SERVICE_TAG}": f"chat-{self._proxy.service_suffix}",
            "instance-state-name": "running",
        }
        return client.describe_instances(**create_filters(filters))["Reservations"]


@contextlib.asynccontextmanager
async def run_cloud(request, directory, monkeypatch, page_size):
    monkeypatch.setattr("spotmesh.providers.ec2.client.PAGE_SIZE", page_size)
    moto_url, network_options = map(request.getfixturevalue, ("moto_url", "network_options"))
    async with run_ec2_proxy(directory, moto_url, network_options) as proxy:
        yield Ec2Cloud(proxy)
