"""Passes /v1/messages/count_tokens to a replica. A count is no stream, no demand and no completion."""

import asyncio
import random
from collections.abc import Callable, Sequence

from spotmesh.protocol.frames import COUNT_TIMEOUT_S, Cut, Response
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.replicas.link import ReplicaLink

MAX_ATTEMPTS = 3
NOT_SUPPORTED = ApiError(404, "unknown_path", "No replica of this service counts tokens.")


class TokenCount:
    """Tries random replicas. on_result gets the reply's body or the error, or None if the client has left."""

    def __init__(
        self,
        connection: HttpConnection,
        request: CompletionRequest,
        on_result: Callable[[bytes | ApiError | None], None],
    ) -> None:
        self._connection = connection
        self._request = request
        self._on_result = on_result
        self._links: list[ReplicaLink] = []
        self._cancel_attempt: Callable[[], object] = lambda: None
        self._timer: asyncio.TimerHandle | None = None

    def start(self, links: Sequence[ReplicaLink]) -> None:
        if not (counting_links := [link for link in links if link.counts_tokens]):
            self._on_result(NOT_SUPPORTED if links else errors.NO_REPLICAS)
            return
        self._links = random.sample(counting_links, min(MAX_ATTEMPTS, len(counting_links)))
        self._connection.on_hang_up = lambda: self._finish(None)
        self._timer = asyncio.get_running_loop().call_later(
            COUNT_TIMEOUT_S, self._finish, errors.REPLICA_FAILED
        )
        self._try_next_link(errors.REPLICA_FAILED)

    def _try_next_link(self, error: ApiError) -> None:
        while self._links:
            if (link := self._links.pop()).is_open:
                self._cancel_attempt = link.count_tokens(self._request, self._handle_reply)
                return
        self._finish(error)

    def _handle_reply(self, reply: Response | Cut) -> None:
        if isinstance(reply, Cut):
            self._try_next_link(errors.OVER_CAPACITY if reply.cause == "rejected" else errors.REPLICA_FAILED)
        elif reply.status == 200:
            self._finish(reply.body)
        else:
            self._finish(errors.create_engine_rejection(reply.status, reply.body))

    def _finish(self, result: bytes | ApiError | None) -> None:
        self._cancel_attempt()
        if self._timer is not None:
            self._timer.cancel()
        self._on_result(result)
