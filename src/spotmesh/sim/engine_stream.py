"""The tokens of one request in the sleeping engine, and their labels."""

from typing import cast
from zlib import crc32

from spotmesh.agent.answer.answer import Answer, Ending, TextSegment
from spotmesh.agent.engine import Generation
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.sim.engine_request import ARGUMENTS, EngineRequest
from spotmesh.sim.records.engine_log import EngineEvent, EngineLogWriter, compute_request_key
from spotmesh.sim.tokens import TOKEN_BYTES, count_prompt_tokens, generate_tokens

ARGUMENTS_START = '{"text":"'
ARGUMENTS_END = '"}'


class _CallWriter:
    """Puts text into the arguments of one tool call."""

    __slots__ = ("_answer", "_generation", "_is_open", "_log", "_tool_name")

    def __init__(self, generation: Generation, answer: Answer, tool_name: str, log: EngineLogWriter) -> None:
        self._generation = generation
        self._answer = answer
        self._tool_name = tool_name
        self._log = log
        self._is_open = False

    def add_text(self, label: str, text: str, token_count: int) -> None:
        if self._is_open:
            self._answer.add_arguments(0, text, token_count)
            return
        self._is_open = True
        request = self._generation.request
        self._log.write(EngineEvent.CALL, compute_request_key(request.request_id))
        function = {"name": self._tool_name, label: ARGUMENTS_START + text}
        call = {"index": 0, "id": f"call_{request.completion_id}", "type": "function", "function": function}
        self._answer.add_piece(TextSegment({"tool_calls": [call]}, token_count))


class EngineStream:
    __slots__ = (
        "_finish_reason",
        "_log",
        "_phases",
        "_token_count",
        "_tool_name",
        "agent_wait_s",
        "answer",
        "emitted_step",
        "first_token_time",
        "flush_interval_s",
        "generation",
        "label",
        "prompt_tokens",
        "remaining_count",
        "reported_prompt_tokens",
        "request_key",
        "sink",
        "state",
    )

    def __init__(
        self, generation: Generation, answer: Answer, request: EngineRequest, log: EngineLogWriter
    ) -> None:
        self.generation = generation
        self.request_key = compute_request_key(generation.request.request_id)
        self.agent_wait_s = self.first_token_time = 0.0
        self.answer = answer
        self.state = crc32(request.prompt)
        self.prompt_tokens = count_prompt_tokens(len(request.prompt))
        prefix = answer.prefix
        given_count = min(prefix.token_count, sum(map(len, prefix.texts.values())) // TOKEN_BYTES)
        own_size = len(request.prompt) - given_count * TOKEN_BYTES
        self.reported_prompt_tokens = count_prompt_tokens(own_size) + given_count
        """Like a tokenizer, it reads a continued answer as the tokens that were generated."""
        self.emitted_step = 0
        self.flush_interval_s = 0.0
        self.label = ""
        self.remaining_count = 0
        """Of the current phase. It is 0 once the stream has finished or was cancelled."""
        self.sink: Answer | _CallWriter = answer
        self._log = log
        self._tool_name = request.tool_name
        self._finish_reason = request.finish_reason
        self._token_count = sum(phase.token_count for phase in request.phases)
        self._phases = request.phases[::-1]
        self._begin_phase()

    @property
    def needs_single_tokens(self) -> bool:
        """Read it only with a flush_interval_s, which no other kind of generation has."""
        return cast(ForwardedGeneration, self.generation).needs_single_tokens

    def count_generated_tokens(self) -> int:
        """Valid until the stream is cancelled."""
        return self._token_count - self.remaining_count - sum(phase.token_count for phase in self._phases)

    def emit_tokens(self, max_count: int) -> None:
        while token_count := min(max_count, self.remaining_count):
            max_count -= token_count
            self.remaining_count -= token_count
            text, self.state = generate_tokens(self.state, token_count)
            self._log.add_tokens(token_count)
            is_phase_end = not self.remaining_count
            if is_phase_end and self.label == ARGUMENTS:
                text += ARGUMENTS_END.encode()
            label, sink = self.label, self.sink
            if is_phase_end and self._phases:
                self._begin_phase()
            sink.add_text(label, text.decode(), token_count)

    def finish(self) -> None:
        self.answer.finish(Ending(self._finish_reason, self._token_count))

    def _begin_phase(self) -> None:
        self.label, self.remaining_count = self._phases.pop()
        if self.label == ARGUMENTS:
            self.sink = _CallWriter(self.generation, self.answer, self._tool_name, self._log)
