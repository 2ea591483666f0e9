"""An engine whose answers a test writes."""

import asyncio


class ScriptedEngine:
    """Calls script(generation) soon after each start."""

    streams_every_answer = True

    def __init__(self, script=lambda generation: None):
        self.requests = []
        self.generations = []
        self._script = script

    async def wait_until_ready(self):
        pass

    async def wait_until_failed(self):
        await asyncio.Future()

    def start(self, generation):
        self.requests.append(generation.request)
        self.generations.append(generation)
        asyncio.get_running_loop().call_soon(
            lambda: generation in self.generations and self._script(generation)
        )

    def cancel(self, generation):
        self.generations.remove(generation)

    async def close(self):
        pass
