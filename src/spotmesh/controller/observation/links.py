"""The controller's end of the links that agents and routers keep to it."""

import msgspec

from spotmesh.controller.observation.observer import Observer
from spotmesh.protocol.control import AgentReport, ControllerInput, MachineIdentity
from spotmesh.runtime.link import Link


class ReportLink(Link[ControllerInput]):
    decoder = msgspec.msgpack.Decoder(ControllerInput)
    accepts_replicas = True

    def __init__(self, observer: Observer) -> None:
        super().__init__()
        self._observer = observer
        self._identity: MachineIdentity | None = None

    def handle_message(self, message: ControllerInput) -> None:
        if isinstance(message, AgentReport):
            if self._identity not in (None, message.identity):
                self._reject_peer("it has reported as two machines")
                return
            self._identity = message.identity
            self._observer.record_agent_report(self, message)
        elif self.is_replica_peer:
            self.reject_replica()
        else:
            self._observer.record_demand_report(message)

    def handle_close(self) -> None:
        if self._identity is not None:
            # After two silent intervals, a close more likely means that the agent timed out a partition.
            is_timeout = self.silent_interval_count > 2
            self._observer.registry.record_close(self, self._identity, is_timeout=is_timeout)
