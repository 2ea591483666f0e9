"""The tokens of one request in the sleeping engine, and their labels."""

from collections.abc import Callable
from zlib import crc32

from spotmesh.agent.answer.answer import Answer, Ending, Piece
from spotmesh.agent.engine import Generation
from spotmesh.sim.engine_request import ARGUMENTS, EngineRequest
from spotmesh.sim.records.engine_log import EngineEvent, EngineLogWriter, compute_request_key
from spotmesh.sim.tokens import generate_tokens

ARGUMENTS_START = '{"text":"'
ARGUMENTS_END = '"}'


class EngineStream:
    __slots__ = (
        "_log",
        "_phases",
        "_token_count",
        "_tool_name",
        "add_text",
        "answer",
        "generation",
        "label",
        "remaining_count",
        "state",
    )

    def __init__(
        self, generation: Generation, answer: Answer, request: EngineRequest, log: EngineLogWriter
    ) -> None:
        self.generation = generation
        self.answer = answer
        self.state = crc32(request.prompt)
        self.label = ""
        self.remaining_count = 0
        """Of the current phase. It is 0 once the stream has finished or was cancelled."""
        self.add_text: Callable[[str, str, int], None] = answer.add_text
        self._log = log
        self._tool_name = request.tool_name
        self._token_count = sum(phase.token_count for phase in request.phases)
        self._phases = request.phases[::-1]
        self._begin_phase()

    def emit_tokens(self, max_count: int) -> None:
        while token_count := min(max_count, self.remaining_count):
            max_count -= token_count
            self.remaining_count -= token_count
            tokens, self.state = generate_tokens(self.state, token_count)
            self._log.add_tokens(token_count)
            is_phase_end = not self.remaining_count
            if is_phase_end and self.label == ARGUMENTS:
                tokens.append(ARGUMENTS_END.encode())
            label, add_text = self.label, self.add_text
            if is_phase_end and self._phases:
                self._begin_phase()
            add_text(label, b"".join(tokens).decode(), token_count)

    def stop(self) -> None:
        self.remaining_count = 0
        # The bound method would keep this object in a reference cycle.
        self.add_text = self.answer.add_text

    def finish(self) -> None:
        self.stop()
        self.answer.finish(Ending("tool_calls" if self.label == ARGUMENTS else "length", self._token_count))

    def _begin_phase(self) -> None:
        self.label, self.remaining_count = self._phases.pop()
        if self.label == ARGUMENTS:
            self.add_text = self._open_call

    def _open_call(self, label: str, text: str, token_count: int) -> None:
        self.add_text = self._add_arguments
        self._log.write(EngineEvent.CALL, compute_request_key(self.generation.request.request_id))
        function = {"name": self._tool_name, label: ARGUMENTS_START + text}
        call = {"index": 0, "id": f"call_{self.state:08x}", "type": "function", "function": function}
        self.answer.add_piece(Piece({"tool_calls": [call]}, token_count))

    def _add_arguments(self, label: str, text: str, token_count: int) -> None:
        self.answer.add_arguments(0, text, token_count)
