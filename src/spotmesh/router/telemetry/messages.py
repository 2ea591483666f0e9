"""Messages between a router's supervisor and its workers."""

from typing import Literal

import msgspec

from spotmesh.config.live import Document
from spotmesh.protocol.key_usage import KeyLevels, KeyUsages
from spotmesh.protocol.openai import ApiKey
from spotmesh.router.directory import DirectoryUpdate
from spotmesh.router.telemetry.counters import Counters
from spotmesh.runtime.loaded_certificate import CertificateFiles

Dependency = Literal["replicas", "ledger"]


class ApiKeys(msgspec.Struct, tag=True):
    """A change of the granted keys. Those that it does not name stay as they are."""

    keys: frozenset[bytes]
    flex_keys: frozenset[bytes] = frozenset()
    removed_keys: frozenset[bytes] = frozenset()
    keys_with_options: dict[bytes, ApiKey] = {}
    """Those with an option other than `flex`. A worker derives the ApiKey of the others."""
    is_file_unreadable: bool = False
    """A key that is not granted may still be valid."""


class Isolation(msgspec.Struct, tag=True):
    dependencies: frozenset[Dependency] = frozenset()
    """Those that every worker lacks through a fault of this router, rather than of the whole service."""


class PeerRoom(msgspec.Struct, tag=True):
    has_room: bool
    """False while this router is loaded, and no other that it has asked is clearly less so."""
    demand_share: float = 1.0
    """Of this router's open streams. The rest has moved here from slower routers, so it is no surge."""


class LiveSettings(msgspec.Struct, tag=True):
    settings: Document
    """See config/live.py."""


class ReloadCertificates(msgspec.Struct, tag=True):
    certificates: list[CertificateFiles]
    """The supervisor has validated them."""


class WorkerReport(msgspec.Struct, tag=True):
    counters: Counters
    """Since the previous report."""
    unready_reason: str | None
    ledger_error: str | None
    stream_count: int
    flex_stream_count: int
    committing_count: int
    """The streams that wait for the ledger, and so no longer use a replica."""
    connection_count: int
    ready_link_count: int
    ready_replica_count: int
    ready_region_count: int
    ejected_link_count: int
    backlog_s: float
    load: float
    """1 is the most that the worker serves with smooth streams."""
    pressure: float
    flush_interval_s: float
    cpu_s: float
    is_listening: bool
    """True from the worker's start to its drain, also while isolation suspends its listener."""
    is_ledger_responsive: bool
    overflow_stream_count: int = 0
    overflow_stream_limit: int = 0
    resident_stream_counts: dict[str, int] = {}
    """As in DemandReport."""


SupervisorMessage = (
    ApiKeys | DirectoryUpdate | Isolation | LiveSettings | PeerRoom | ReloadCertificates | KeyLevels
)
WorkerMessage = WorkerReport | KeyUsages
