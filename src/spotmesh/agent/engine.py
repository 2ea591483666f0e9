"""The interface between an agent and the model server behind it."""

import math
from typing import NamedTuple, Protocol, runtime_checkable

from spotmesh.protocol.frames import CutCause, Start
from spotmesh.protocol.usage import TokenUsage


class TokenCounts(NamedTuple):
    prompt_tokens: int
    """What this engine read, the prefix of a resume included. 0 if it did not say."""
    completion_tokens: int
    cached_tokens: int | None


class OutputSource(Protocol):
    def take_output(self) -> tuple[bytes, bytes]:
        """Return the whole events since the last call, and what they add to the transcript."""


class Generation(Protocol):
    """Receives one answer. Exactly one of finish(), respond() and cut() ends it, unless it is cancelled.

    Engines call it through spotmesh.agent.answer. Instances are hashable by identity.
    """

    @property
    def request(self) -> Start: ...

    @property
    def has_token(self) -> bool:
        """This engine has generated some of the answer, withheld or not."""

    def record_tokens(self, token_count: int, source: OutputSource | None) -> None:
        """The engine generated tokens. source is None if they are withheld. This is the hot path."""

    def record_activity(self) -> None:
        """The engine sent something other than a token, such as a comment or its prefill progress."""

    def record_work(self, read_token_count: int) -> None:
        """The engine has read this much of the prompt. Unlike a comment, that shows that its model runs."""

    def save_prompt_details(self, details: bytes) -> None:
        """Set request.first_prompt_details, here and for the replica of any resume. details is JSON."""

    def allow_silence(self) -> None:
        """The engine may keep part of the answer to itself for any time, as some do with a tool call."""

    def expect_silence(self, token_limit: float = math.inf) -> None:
        """The engine will send nothing before its whole reply, which has at most token_limit tokens."""

    def seal(self, *, may_resume: bool = False, needs_replay: bool = False) -> None:
        """No engine can continue the output that follows. With may_resume, one perhaps can resume it.

        needs_replay: only by generating the answer again.
        """

    def finish(
        self, end: bytes, counts: TokenCounts, last_events: bytes = b"", usage: TokenUsage | None = None
    ) -> None:
        """end is a stream's completion marker, or the body of a non-streaming reply.

        last_events precede it. They have no transcript entry, since no cut can separate them from end.
        usage is what the client is told, or would be if it asked.
        """

    def respond(self, status: int, body: bytes) -> None:
        """Reject the request, of which the client has seen nothing."""

    def cut(self, cause: CutCause, message: str = "") -> None: ...


class Engine(Protocol):
    @property
    def can_resume(self) -> bool:
        """False if the engine cannot continue even a chat's plain text."""

    @property
    def max_model_len(self) -> int | None:
        """The most tokens that a prompt and its answer may have, if the engine says."""

    @property
    def prefill_tokens_per_s(self) -> float:
        """Measured on a cold prompt at the engine's start. Infinity if it was too fast to measure."""

    @property
    def last_error(self) -> str | None:
        """Why the server last exited or failed. None until then, and once it is ready again."""

    async def wait_until_ready(self) -> None:
        """Start the server if necessary, and return once it can generate. Called again after a failure."""

    async def wait_until_failed(self) -> str:
        """Return the cause when the server is dead. The agent then cancels and cuts all generations."""

    def start(self, generation: Generation) -> None:
        """Begin an answer without blocking. It neither has output nor ends before this returns."""

    def cancel(self, generation: Generation) -> None:
        """Stop generating. The engine makes no further call on this generation."""

    async def close(self) -> None: ...


@runtime_checkable
class MemoryLimitedEngine(Protocol):
    """An Engine that may tell about its KV memory."""

    @property
    def kv_capacity_tokens(self) -> int | None:
        """What the prompts and outputs of all running streams may add up to, if that is known."""

    async def fetch_kv_share(self) -> float | None:
        """Return the part of the memory that running streams hold, if that is known."""


@runtime_checkable
class CountingEngine(Protocol):
    async def count_tokens(self, body: bytes) -> int:
        """body is that of /v1/messages/count_tokens. Raise EngineError or RequestRejectedError."""


@runtime_checkable
class MonitoredEngine(Protocol):
    """An Engine that can tell more about itself than its streams show."""

    resumable_typed_endpoints: list[str]

    @property
    def reports_work(self) -> bool:
        """False if detect_work() can only tell whether the server responds."""

    async def detect_work(self, is_full: bool) -> bool:
        """is_full: answers that are silent by design may occupy all slots, so that any other must queue."""

    def list_unresumable_endpoints(self) -> list[str]:
        """Return those on which it can neither continue nor replay an ordinary sampled stream."""

    def estimate_max_prompt_tokens(self, request: Start) -> int: ...

    def count_unresumable_tokens(self, request: Start) -> int:
        """Return the stream's token limit if this engine may seal it, or else 0. May raise on a bad body."""
