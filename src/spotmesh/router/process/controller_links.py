"""A supervisor's links to the controllers, which carry its demand reports."""

import time
from functools import partial

import msgspec

from spotmesh.protocol.control import DemandReport
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import Link, TrackedLink, maintain_link


class _ControllerLink(TrackedLink[None]):
    decoder = msgspec.msgpack.Decoder(None)

    def __init__(self, open_links: set[Link[None]], heard_at: dict[str, float], name: str) -> None:
        super().__init__(open_links)
        self._heard_at = heard_at
        self._name = name

    def data_received(self, data: bytes) -> None:
        self._heard_at[self._name] = time.monotonic()
        super().data_received(data)


class ControllerLinks:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._open_links: set[Link[None]] = set()
        self._heard_at: dict[str, float] = {}

    async def maintain_link(self, name: str, address: str) -> None:
        create_link = partial(_ControllerLink, self._open_links, self._heard_at, name)
        await maintain_link(address, self._credentials, create_link)

    def measure_silences_s(self) -> dict[str, float]:
        return {name: time.monotonic() - heard_at for name, heard_at in self._heard_at.items()}

    def send_report(self, report: DemandReport) -> None:
        for link in self._open_links:
            link.send(report)
