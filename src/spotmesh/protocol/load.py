"""What routers and agents tell each other about load."""

import math
import zlib
from typing import Literal, NamedTuple

import msgspec

from spotmesh.protocol.control import AgentState
from spotmesh.protocol.ledger import CheckpointBackup

Endpoint = Literal["chat", "completions", "responses", "messages"]
WorkloadKind = Literal["balanced", "conversation", "committed", "warm"]


class Tenant(NamedTuple):
    api_key_id: int
    user: str


def compute_tenant_id(api_key_id: int, user: str) -> int:
    return api_key_id ^ zlib.crc32(user.encode(errors="surrogatepass"))


class ResourceShares(msgspec.Struct, array_like=True, gc=False):
    """How much of one resource each API key and each tenant uses. Clients that use none are absent."""

    by_key: dict[int, float] = {}
    by_tenant: dict[int, float] = {}

    def add_amount(self, api_key_id: int, tenant_id: int, amount: float) -> None:
        for amounts, client_id in ((self.by_key, api_key_id), (self.by_tenant, tenant_id)):
            if total := amounts.pop(client_id, 0) + amount:
                amounts[client_id] = total

    def add_shares(self, other: "ResourceShares") -> None:
        for amounts, added in ((self.by_key, other.by_key), (self.by_tenant, other.by_tenant)):
            for client_id, amount in added.items():
                amounts[client_id] = amounts.get(client_id, 0) + amount


class ClientShares(msgspec.Struct, array_like=True, gc=False):
    """A replica's heaviest clients, without flex requests."""

    streams: ResourceShares = msgspec.field(default_factory=ResourceShares)
    """Only those of other workers than the receiver."""
    prefill_s: ResourceShares = msgspec.field(default_factory=ResourceShares)
    """For the uncached prompt tokens of the last few seconds, from all workers."""


class Workload(msgspec.Struct, array_like=True, gc=False):
    """All that an agent's admission needs of a request."""

    prompt_token_count: int
    """Estimated from the size of the prompt and of the answer so far, cached or not."""
    kind: WorkloadKind = "balanced"
    """`conversation` has a key, and `balanced` has none. `committed` can no longer be refused, and uses the
    agent's slack. `warm` only fills the cache."""
    stream_count: int = 1
    is_flex: bool = False
    max_delay_s: float = 0.0
    """The queueing and prefill that this attempt can afford within the TTFT target, or as a pause."""
    is_far: bool = False
    """A rejection would take much of the time within which the request may be refused."""
    conversation_key: int = 0
    is_cached: bool = False
    """The replica holds the conversation, as far as the worker knows."""
    max_wait_s: float = math.inf
    """The queueing that is left before the request has waited longer than the TTFT target in all."""
    api_key_id: int = 0
    tenant_id: int = 0
    cache_group_id: int = 0
    max_prefill_s: float = math.inf
    """The agent rejects a longer uncached prefill, so that the replica stays open to short prompts."""

    def get_cache_group_id(self) -> int:
        """Routers of 0.3.0 know no groups, so each of their keys is its own."""
        return self.cache_group_id or self.api_key_id

    @property
    def is_resume(self) -> bool:
        """The stream has begun, so it must finish however long it waits."""
        return self.kind == "committed" and self.max_wait_s == math.inf

    @property
    def has_share(self) -> bool:
        """Whether it counts toward its client's share in a shortage."""
        return not self.is_flex and self.kind != "warm"

    @property
    def charged_token_count(self) -> int:
        return 0 if self.is_cached else self.prompt_token_count


class MemoryLoad(msgspec.Struct, array_like=True, gc=False):
    """A replica's KV memory, in routers' estimated tokens."""

    capacity_tokens: int
    used_tokens: int
    """With the reserve for outputs and the resumes that wait, and without evictable_tokens."""
    evictable_tokens: int
    """Of the flex streams that give way to standard ones."""
    received_token_count: int
    """The link's running total of prompts, cached or not."""


class Load(msgspec.Struct, array_like=True, gc=False):
    stream_count: int
    """Without flex streams, which give way to standard ones."""
    flex_stream_count: int
    prefill_wait_s: float
    prefill_tokens_per_s: float
    """As observed."""
    link_count: int
    received_stream_count: int
    received_token_count: int
    stream_limit: int
    token_limit: int
    """Routers of 0.3.0 send requests to a far replica until the link's totals reach these two."""
    queued_stream_count: int = 0
    """Of stream_count, the requests that the engine has not been given yet."""
    unevictable_stream_count: int = 0
    """Of flex_stream_count, the requests whose client has no output yet."""
    client_shares: ClientShares | None = None
    """None leaves the previous report in force."""
    memory: MemoryLoad | None = None
    """None while the agent knows of no limit."""
    deferred_prefill_s: float = 0.0
    """The queued resumes and warming that a new request would go ahead of."""


class Status(msgspec.Struct, array_like=True, gc=False):
    slot_id: str
    revision: str
    state: AgentState
    speed: float
    remaining_s: float | None
    """Time until the agent hands its streams over, if it has a notice."""
    load: Load
    can_resume: bool = True
    """False if the engine cannot continue an answer, so that a handover would cut it."""
    max_model_len: int | None = None
    last_stream_id: int = 0
    """Of the last Start that the agent has received on this link."""
    conversation_changes: dict[int, bool] | None = None
    """By conversation key, whether the replica now holds it. A link's first Status has all held keys."""
    resumable_typed_endpoints: list[str] = []
    """Which of `messages` and `responses` the engine continues. can_resume describes the other two."""
    rated_streams: int = 0
    """Of this replica's machine type. 0, here and in tokens_per_s, stands for the configured figure."""
    tokens_per_s: float = 0.0
    retains_answers: bool = False
    """The agent honors Start.handle, and decodes Attach and the messages that follow it in frames.py."""
    checkpoint_backups: list[CheckpointBackup] | None = None
    """Only in a link's first Status. Agents of 0.3.0 omit it, and do not decode CheckpointBackup."""
    slot_credential: str = ""
    """Only in a link's first Status."""
    counts_tokens: bool = False
    """The agent decodes CountTokens."""


class Warm(msgspec.Struct, array_like=True, gc=False, tag=20):
    """Asks for a prefill without an answer. The agent drops it unless it has capacity to spare."""

    endpoint: Endpoint
    body: bytes
    workload: Workload
    api_key_id: int = 0
