"""A data plane with two routers, each behind a proxy at which a test can cut or silence its clients."""

import asyncio
import contextlib
import json
import socket

import httpx2
import msgspec

from spotmesh.client.response import Reply, ResumableResponse
from spotmesh.client.transport import AsyncResumingTransport
from spotmesh.config.base import split_address
from spotmesh.router.balancing.cells import CellPlanner
from spotmesh.router.directory import DirectoryUpdate, ReplicaEntry
from spotmesh.router.process.worker import Worker
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import attach_link
from tests.support.data_plane import (
    API_KEY,
    MODEL,
    OTHER_API_KEY,
    Proxy,
    SupervisorEnd,
    start_data_plane,
    wait_until,
)
from tests.support.etcd import reserve_address


class CuttingProxy(Proxy):
    """Cuts each of the next responses after the number of bytes that cut_sizes yields."""

    def __init__(self, target):
        super().__init__(target)
        self.cut_sizes = iter(())
        self.cut_count = 0

    async def _copy(self, reader, writer):
        is_response = writer.get_extra_info("sockname")[1] == split_address(self.address)[1]
        remaining_size = next(self.cut_sizes, None) if is_response else None
        if remaining_size is None:
            await super()._copy(reader, writer)
            return
        with contextlib.closing(writer):
            while remaining_size and (data := await reader.read(remaining_size)):
                remaining_size -= len(data)
                writer.write(data)
            self.cut_count += not remaining_size


class Router:
    def __init__(self, worker, task, address):
        self.worker, self.task = worker, task
        self.dispatcher = worker.dispatcher
        self.proxy = CuttingProxy(address)
        self.url = f"http://{self.proxy.address}"

    def kill(self):
        """As after SIGKILL, all its connections close, and it sends nothing more."""
        self.proxy.close()
        self.freeze()
        for link in list(self.dispatcher.links):
            link.close()
        for shard in self.dispatcher.ledger._shards:
            for link in filter(None, list(shard.links.values())):
                link.close()

    def freeze(self):
        """Its connections stay open, and nothing passes."""
        if self.proxy._server.is_serving():
            self.proxy.is_forwarding.clear()
        self.dispatcher.run_tick = lambda *_, **__: None
        self.dispatcher.resumer.handle_link_loss = lambda link: None
        self.worker._subset.update_links = lambda: None
        self.dispatcher.ledger.commit = self.dispatcher.ledger.revoke = lambda *_: None
        # The ledger would close a silent link, which ends its claims.
        self.dispatcher.ledger.claim = lambda *_: 1
        for stream in self.dispatcher.streams:
            if stream._attempt and stream._attempt.has_claim:
                self.dispatcher.ledger.release(stream.key, stream._attempt._claim_token)
        for link in self.dispatcher.links:
            link.send = link.handle_message = lambda message: None


class RouterPair:
    def __init__(self, plane, first, second):
        self.plane, self.first, self.second = plane, first, second
        self.urls = [first.url, second.url]

    def create_client(self, library=httpx2, **options):
        return library.AsyncClient(
            base_url=self.first.url,
            headers={"Authorization": f"Bearer {API_KEY}"},
            transport=AsyncResumingTransport(self.urls, **options),
            timeout=60,
        )

    def count_starts(self):
        counts = [handle.replica.start_counts for handle in self.plane.replicas]
        return sum(each["new"] + each["resumed"] for each in counts)


@contextlib.asynccontextmanager
async def start_router_pair(directory, replica_count=1, *, is_directory_shared=True, **options):
    async with start_data_plane(directory, replica_count, **options) as plane:
        router_config = msgspec.structs.replace(plane.config.routers["router"], address=reserve_address())
        worker = Worker(msgspec.structs.replace(plane.config, routers={"router": router_config}), "router", 0)
        (own_socket, worker_socket), supervisor = socket.socketpair(), SupervisorEnd()
        task = plane._start_task(worker.run(worker_socket))
        await attach_link(own_socket, load_credentials(plane.config.security), supervisor, is_dialer=False)
        await wait_until(lambda: supervisor.is_open)
        supervisor.send(ApiKeys(frozenset([API_KEY.encode(), OTHER_API_KEY.encode()])))
        entries = [
            ReplicaEntry(each.machine.identity.slot_id, "r", each.proxy.address) for each in plane.replicas
        ]
        update = DirectoryUpdate(entries if is_directory_shared else [], [])
        supervisor.send(CellPlanner(plane.config, "router").add_plan(update))
        await wait_until(lambda: supervisor.report and supervisor.report.is_listening)
        await wait_until(lambda: len(worker.dispatcher.links) == len(entries) * is_directory_shared)
        routers = (
            Router(plane.worker, plane.worker_task, plane.address),
            Router(worker, task, router_config.address),
        )
        try:
            for router in routers:
                await router.proxy.start()
            yield RouterPair(plane, *routers)
        finally:
            for router in routers:
                router.proxy.close()


class ManualClient:
    """Performs a response's exchanges one at a time, without a retry policy."""

    def __init__(self, fields, request_id="id", path="/v1/completions", model=MODEL, is_id_replaceable=False):
        self.body = json.dumps({"model": model, **fields}).encode()
        self.path = path
        self.headers = {"Authorization": f"Bearer {API_KEY}", "Idempotency-Key": request_id}
        self.response = ResumableResponse(self.body, is_id_replaceable=is_id_replaceable)
        self.events = b""
        self.raw_body = b""

    @property
    def text(self):
        return "".join(choice["text"] for event in self.list_events() for choice in event.get("choices", ()))

    def list_events(self):
        return [json.loads(line[6:]) for line in self.events.splitlines() if line.startswith(b"data: {")]

    def get_error(self):
        return self.response.reply.status, json.loads(self.response.reply.body)["error"]["code"]

    async def run_exchange(self, router, should_leave=lambda: False):
        """Include the further exchange that presents a new receipt."""
        await self.run_single_exchange(router, should_leave)
        if self.response.has_new_receipt:
            await self.run_single_exchange(router, should_leave)

    async def run_single_exchange(self, router, should_leave=lambda: False):
        header, body = self.response.begin_exchange()
        headers = self.headers | {"Spotmesh-Resume": header}
        with contextlib.suppress(httpx2.TransportError):
            async with (
                httpx2.AsyncClient(transport=httpx2.AsyncHTTPTransport(verify=False), timeout=30) as client,
                client.stream("POST", router.url + self.path, headers=headers, content=body) as reply,
            ):
                if "spotmesh-resume" not in reply.headers:
                    self.response.set_reply(
                        Reply(reply.status_code, dict(reply.headers), await reply.aread())
                    )
                    return
                async for data in reply.aiter_raw():
                    self.raw_body += data
                    self.events += self.response.feed_data(data)
                    if should_leave():
                        return

    def start_exchange(self, router):
        return asyncio.create_task(self.run_exchange(router))
