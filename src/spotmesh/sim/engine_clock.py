"""The sleeping engine's time, which advances at `speed` times the loop's clock, and its only timer."""

import asyncio
import math
from collections.abc import Callable

from spotmesh.sim.records.engine_log import EngineEvent, EngineLogWriter
from spotmesh.sim.records.stall_log import MIN_STALL_S

_TIMER_RESOLUTION_S = 0.001


class EngineClock:
    """run_due_work gets the engine time up to which work is due."""

    def __init__(self, log: EngineLogWriter, run_due_work: Callable[[float], None]) -> None:
        self.speed = 1.0
        self._log = log
        self._run_due_work = run_due_work
        self._engine_time_origin = 0.0
        self._loop_time_origin = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_engine_time = math.nan

    def get_time(self) -> float:
        elapsed_s = asyncio.get_running_loop().time() - self._loop_time_origin
        return self._engine_time_origin + elapsed_s * self.speed

    def set_speed(self, speed: float) -> None:
        """The caller then sets the timer again."""
        if not 0 <= speed < math.inf:
            raise ValueError(f"speed must be finite and at least 0, not {speed}")
        self._engine_time_origin = self.get_time()
        self._loop_time_origin = asyncio.get_running_loop().time()
        self.speed, self._timer_engine_time = speed, math.nan

    def set_timer(self, engine_time: float) -> None:
        """Replace the timer. Infinity leaves none. One that is already overdue counts as late since then."""
        if self._timer is not None:
            # A new timer for an overdue step would run after the flush that its tokens belong to.
            if engine_time == self._timer_engine_time:
                return
            self._timer.cancel()
        self._timer, self._timer_engine_time = None, engine_time
        if engine_time < math.inf and self.speed > 0:
            loop, delay_s = asyncio.get_running_loop(), (engine_time - self.get_time()) / self.speed
            self._timer = loop.call_later(
                max(delay_s, _TIMER_RESOLUTION_S), self._expire_timer, loop.time() + delay_s
            )

    def _expire_timer(self, due_loop_time: float) -> None:
        self._timer = None
        if (late_s := asyncio.get_running_loop().time() - due_loop_time) >= MIN_STALL_S:
            self._log.write(EngineEvent.STALL, delay_s=late_s)
        self._run_due_work(self.get_time() + _TIMER_RESOLUTION_S / 2 * self.speed)
