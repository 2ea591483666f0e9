import contextlib

from spotmesh.protocol.slots import Offering
from tests.support.azure.account import RESERVATION_ID
from tests.support.azure.fake import run_azure_fake


class AzureCloud:
    zone = "1"
    lists_terminated_machines = False
    extended_offerings = (
        Offering("east", "regional", "spot", "large"),
        Offering("east", "1", "on-demand", "", RESERVATION_ID),
    )

    def __init__(self, fake):
        self.create_provider = fake.create_provider
        self._fake = fake

    def inject_fault(self, patch, fault):
        name, value = {
            "stockout": ("create_error", ("ZonalAllocationFailed", "no capacity")),
            "throttling": ("errors", {"": (429, "OperationNotAllowed")}),
            "error": ("errors", {"": (500, "InternalServerError")}),
            "lost_reply": ("is_dropping_replies", True),
        }[fault]
        patch.setattr(self._fake, name, value)

    async def list_resources(self):
        return self._fake.list_resources()


@contextlib.asynccontextmanager
async def run_cloud(request, directory, monkeypatch, page_size):
    # This fake's reads are never stale. test_azure_client.py has the other behaviors.
    monkeypatch.setattr("spotmesh.providers.azure.client.CONSISTENCY_TIMEOUT_S", 0.0)
    async with run_azure_fake(directory, monkeypatch) as fake:
        fake.page_size = page_size
        yield AzureCloud(fake)
