"""An engine whose answers a test writes."""

import asyncio
import math

from spotmesh.agent.answer.answer import Answer, Ending, TextSegment
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.config.engine import WITHHELD_OUTPUTS

NO_STALL_OPTIONS = {"replica": {"tokens_per_s": 0.01, "first_token_s": 30}, "ttft_target_s": 600}
"""For start_data_plane(). With these rated figures, no delay of a test counts as an engine's stall."""


class ScriptedGeneration:
    """Writes through the product's answer path. Other attributes are the Generation's, such as cut()."""

    def __init__(self, generation, withheld):
        self.generation = generation
        self.answer = Answer(
            generation, EngineTraits(continues_messages=True, keeps_trailing_whitespace=True), withheld
        )
        self.prefix = self.answer.prefix.content
        self._token_count = 0

    def __getattr__(self, name):
        return getattr(self.generation, name)

    def add_text(self, text, token_count=1):
        self._token_count += token_count
        self.answer.add_text("content", text, token_count)

    def add_delta(self, delta):
        self._token_count += 1
        self.answer.add_piece(TextSegment(delta, 1))

    def finish(self, finish_reason="stop"):
        self.answer.finish(Ending(finish_reason, self._token_count))


class ScriptedEngine:
    """Calls script(ScriptedGeneration) soon after each start. With withheld=(), a tool call seals."""

    can_resume = True
    max_model_len = None
    prefill_tokens_per_s = math.inf
    last_error = None

    def __init__(self, script=lambda generation: None, withheld=WITHHELD_OUTPUTS):
        self.requests = []
        self.generations = []
        self._script = script
        self._withheld = withheld

    async def wait_until_ready(self):
        pass

    async def wait_until_failed(self):
        await asyncio.Future()

    def start(self, generation):
        scripted = ScriptedGeneration(generation, self._withheld)
        if generation.request.request_id == "probe":
            asyncio.get_running_loop().call_soon(scripted.finish)
            return
        self.requests.append(generation.request)
        self.generations.append(scripted)
        asyncio.get_running_loop().call_soon(lambda: scripted in self.generations and self._script(scripted))

    def cancel(self, generation):
        self.generations[:] = [
            scripted for scripted in self.generations if scripted.generation is not generation
        ]

    async def close(self):
        pass
