import contextlib

from spotmesh.protocol.slots import Offering
from tests.support.gce.compute import STOCKOUT
from tests.support.gce.project import ZONE
from tests.support.gce.server import run_gce_server


class GceCloud:
    zone = ZONE
    lists_terminated_machines = False
    extended_offerings = (
        Offering("east", ZONE, "spot", "large"),
        Offering("east", ZONE, "on-demand", "", "owned"),
    )

    def __init__(self, server):
        self.create_provider = server.create_provider
        self._server = server

    def inject_fault(self, patch, fault):
        if fault == "lost_reply":
            patch.setattr(self._server, "is_dropping_replies", True)
        elif fault == "stockout":
            patch.setattr(self._server.compute, "get_insert_error", lambda _: STOCKOUT)
        else:
            error = (403, "rateLimitExceeded") if fault == "throttling" else (503, "backendError")
            patch.setattr(self._server.project, "get_error", lambda *_: error)

    async def list_resources(self):
        return self._server.compute.list_resources()


@contextlib.asynccontextmanager
async def run_cloud(request, directory, monkeypatch, page_size):
    monkeypatch.setattr("spotmesh.providers.gce.listing.PAGE_SIZE", page_size)
    async with run_gce_server(directory) as server:
        yield GceCloud(server)
