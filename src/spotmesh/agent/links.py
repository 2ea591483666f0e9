"""The agent's ends of its links to router workers and to controllers."""

from collections.abc import Callable

import msgspec

from spotmesh.agent.replica import Replica
from spotmesh.agent.session import WorkerSession
from spotmesh.agent.token_counter import Reply
from spotmesh.protocol.control import AgentReport, SlotDirective
from spotmesh.protocol.frames import (
    Abandon,
    Attach,
    Cancel,
    CountTokens,
    Detach,
    RouterMessage,
    Start,
)
from spotmesh.protocol.ledger import CheckpointBackup
from spotmesh.protocol.load import Warm
from spotmesh.runtime.link import Link, TrackedLink


class WorkerLink(Link[RouterMessage]):
    decoder = msgspec.msgpack.Decoder(RouterMessage)

    def __init__(self, replica: Replica) -> None:
        super().__init__()
        self._replica = replica

    def handle_open(self) -> None:
        self._session = WorkerSession(self._replica, self.send, self._cluster_token)

    def handle_message(self, message: RouterMessage) -> None:
        try:
            self._apply_message(message)
        except Exception as error:
            # Messages without a stream get ID 0, which no stream has.
            self._session.fail_message(getattr(message, "stream_id", 0), error)

    def _apply_message(self, message: RouterMessage) -> None:
        if isinstance(message, Start):
            self._session.start_stream(message)
        elif isinstance(message, Cancel):
            self._session.cancel_stream(message.stream_id)
        elif isinstance(message, Attach):
            self._session.attach_stream(message)
        elif isinstance(message, Detach):
            self._replica.answers.record_settlement(message, self._session.outbox)
            self._session.detach_stream(message.stream_id, is_worker_lost=False)
        elif isinstance(message, Abandon):
            if message.stream_id:
                self._session.outbox.add_message(self._replica.answers.count_unrecorded_usage(message))
            self._replica.answers.abandon_answer(message.handle)
        elif isinstance(message, CheckpointBackup):
            self._replica.keep_checkpoint_backup(message)
        elif isinstance(message, CountTokens):
            if counter := self._replica.token_counter:
                counter.start_count(message, self._send_count_reply)
        elif isinstance(message, Warm):
            self._session.warm_cache(message)
        else:
            self._session.outbox.set_flush_interval(message.interval_s, message.max_playout_s)

    def _send_count_reply(self, reply: Reply) -> None:
        if self.is_open:
            self._session.outbox.add_message(reply, is_urgent=True)

    def handle_close(self) -> None:
        self._session.close()

    def pause_writing(self) -> None:
        if self.is_open:
            self._session.outbox.set_paused(True)

    def resume_writing(self) -> None:
        if self.is_open:
            self._session.outbox.set_paused(False)


class ControllerLink(TrackedLink[SlotDirective]):
    decoder = msgspec.msgpack.Decoder(SlotDirective)

    def __init__(
        self,
        open_links: set[Link[SlotDirective]],
        build_report: Callable[[], AgentReport],
        on_directive: Callable[[SlotDirective], None],
    ) -> None:
        super().__init__(open_links)
        self._build_report = build_report
        self._on_directive = on_directive

    def handle_open(self) -> None:
        super().handle_open()
        self.send(self._build_report())

    def handle_message(self, message: SlotDirective) -> None:
        self._on_directive(message)
