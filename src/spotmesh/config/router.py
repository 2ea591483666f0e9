"""One router, and the limits that all routers apply to clients."""

from typing import Annotated

import msgspec

from spotmesh.config.base import Address, Name, PositiveFloat, PositiveInt, Section
from spotmesh.config.security import CertificateConfig

SIZED_STREAMS_PER_WORKER = 1600
"""A worker then takes half of its core, and its streams stay smooth through a stall of 150 ms."""
SIZED_CONVERSATION_STREAMS_PER_WORKER = 1000
"""The same for coding agents' traffic in a large fleet, where a worker has 200 links."""

HeaderName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]+\Z")]


class RouterConfig(Section, frozen=True):
    region: Name
    address: Address
    """Clients connect here."""
    admin_address: Address
    weight_port: Annotated[int, msgspec.Meta(gt=0, lt=65536)] | None = None
    """On the host of `address`. HAProxy's agent-check reads this router's spare capacity there."""
    worker_count: PositiveInt = 1
    worker_cpus: tuple[Annotated[int, msgspec.Meta(ge=0, lt=8192)], ...] = ()
    """One CPU number per worker, to which it is pinned. If empty, the kernel places the workers."""
    tls: CertificateConfig | None = None
    """The certificate shown to clients. Required outside loopback, unless allow_plaintext is set."""
    allow_plaintext: bool = False
    """For a router behind a load balancer that terminates TLS on a trusted network."""
    max_flush_interval_s: Annotated[float, msgspec.Meta(ge=0, le=0.2)] = 0.17
    """Agents batch tokens for up to this long while a worker keeps up. 0 disables that batching."""
    drain_timeout_s: PositiveFloat = 600.0
    """After SIGTERM, open streams have this long to finish."""


class LimitsConfig(Section, frozen=True):
    max_body_bytes: Annotated[int, msgspec.Meta(gt=0, le=16 << 20)] = 16 << 20
    max_header_bytes: PositiveInt = 16 << 10
    max_connections_per_worker: PositiveInt = 16_000
    max_buffered_bytes_per_worker: Annotated[int, msgspec.Meta(ge=1 << 20)] = 2 << 30
    """All bodies that a worker holds: uploads, open requests, and responses that clients have not read."""
    max_tokens: PositiveInt = 32_768
    max_unread_bytes: PositiveInt = 256 << 10
    """A client that leaves less than this unread is the last to be disconnected to free memory."""
    send_timeout_s: PositiveFloat = 120.0
    """A client that has output waiting is disconnected after it has accepted no byte for this long."""
    request_id_headers: tuple[HeaderName, ...] = ()
    """Further headers that act as Idempotency-Key, in order of precedence after it."""
    request_timeout_s: PositiveFloat = 10.0
    """Time allowed for a request, from its first byte to its last, plus a second per 32 KiB received."""
    idle_timeout_s: PositiveFloat = 120.0
    stall_timeout_s: PositiveFloat = 8.0
    """A plain-text stream without a token for half this time is resumed; after all of it, it fails."""
    opaque_timeout_s: PositiveFloat = 600.0
    """The same for answers that an engine may withhold: tool calls, structured or non-streaming output."""
