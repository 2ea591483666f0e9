"""A model server that the agent starts, with its child processes."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Sequence

from spotmesh.config.base import ConfigError
from spotmesh.runtime.launcher import bind_command_to_parent
from spotmesh.runtime.log_output import open_child_output

STOP_TIMEOUT_S = 10.0


class ServerProcess:
    """Does nothing if command is empty."""

    def __init__(self, command: Sequence[str]) -> None:
        self._command = command
        self._process: asyncio.subprocess.Process | None = None

    def get_exit_code(self) -> int | None:
        return self._process.returncode if self._process else None

    async def restart(self) -> None:
        await self.stop()
        if not self._command:
            return
        try:
            # Its own session keeps a terminal's SIGINT from aborting answers while the agent drains.
            with open_child_output() as output_descriptor:
                self._process = await asyncio.create_subprocess_exec(
                    *bind_command_to_parent(self._command),
                    stdin=asyncio.subprocess.DEVNULL,
                    stdout=output_descriptor,
                    stderr=output_descriptor,
                    start_new_session=True,
                )
        except OSError as error:
            raise ConfigError(f"engine.command: {error}") from None

    async def stop(self) -> None:
        process, self._process = self._process, None
        if process is None:
            return
        try:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                os.killpg(process.pid, signal.SIGTERM)
                async with asyncio.timeout(STOP_TIMEOUT_S):
                    await process.wait()
        finally:
            # Workers that outlive the server would keep the GPU's memory.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        await process.wait()
