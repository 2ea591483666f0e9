"""The interface between an agent and the model server behind it."""

from collections.abc import Sequence
from typing import Literal, Protocol

from spotmesh.protocol.frames import Start


class Generation(Protocol):
    """Receives one answer. Exactly one of finish(), respond() and cut() ends it, unless it is cancelled.

    spotmesh.protocol.frames defines the arguments. Instances are hashable by identity.
    """

    @property
    def request(self) -> Start: ...

    def add_chunks(self, chunks: bytes, token_count: int) -> None:
        """Append whole chunks (see encode_chunk) that hold token_count tokens. This is the hot path."""

    def add_token_surplus(self, token_count: int) -> None:
        """Report, right after add_chunks(), its token_count less its number of chunks, if that is not 0."""

    def add_event(self, payload: bytes) -> None:
        """Append an event that is not plain text. All later output of this answer must use this method."""

    def finish(
        self,
        finish_reason: str,
        prompt_tokens: int,
        completion_tokens: int,
        marker_events: Sequence[bytes] = (),
    ) -> None: ...

    def respond(self, status: int, body: bytes) -> None: ...

    def cut(self, cause: Literal["engine_failure", "not_resumable"]) -> None: ...


class Engine(Protocol):
    @property
    def streams_every_answer(self) -> bool:
        """False if a non-streaming request yields no output before its respond()."""

    async def wait_until_ready(self) -> None:
        """Start the server if necessary, and return once it can generate. Called again after a failure."""

    async def wait_until_failed(self) -> str:
        """Return the cause when the server is dead. The agent then cancels and cuts all generations."""

    def start(self, generation: Generation) -> None:
        """Begin an answer without blocking. A prefix that has reached max_tokens finishes with `length`."""

    def cancel(self, generation: Generation) -> None:
        """Stop generating. The engine makes no further call on this generation."""

    async def close(self) -> None: ...
