"""Runs real agents, each in its own process and with an engine that emits the tokens that common.h defines.

Usage: replicas.py CONFIG_FILE FIRST_PORT REPLICA_COUNT
"""

import asyncio
import math
import os
import re
import sys
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from spotmesh.agent.answer.answer import Answer, Ending
from spotmesh.agent.answer.deltas import CONTENT
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.service import serve_agent
from spotmesh.config.loader import load_config
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import SLOT_PREFIX, Offering, SlotRecord, encode_slot
from spotmesh.runtime.process import run_process
from spotmesh.store.base import Put
from spotmesh.store.factory import open_store

STEP_US = 33_333
FIRST_TOKEN_S = 0.1
GOLDEN_RATIO = 0.6180339887
TRAITS = EngineTraits(continues_messages=True)
OFFERING = Offering("local", "a", "spot")

_find_max_tokens = re.compile(rb'"max_tokens": ?(\d+)').search
_CHECK_DIGITS = [f"{value & 0xFFFF:04x}" for value in range(2 << 16)]


def get_time_us():
    return time.monotonic_ns() // 1000


class PacedEngine:
    can_resume = True
    max_model_len = None
    prefill_tokens_per_s = math.inf
    last_error = None

    def __init__(self, phase_us):
        self._prefilling = {}
        self._decoding = {}
        self._loop = asyncio.get_running_loop()
        self._due_us = get_time_us() // STEP_US * STEP_US + phase_us
        self._run_step()

    async def wait_until_ready(self):
        pass

    async def wait_until_failed(self):
        await asyncio.Future()

    def start(self, generation):
        self._prefilling[generation] = self._loop.call_later(
            FIRST_TOKEN_S, self._emit_first_token, generation
        )

    def cancel(self, generation):
        self._decoding.pop(generation, None)
        if timer := self._prefilling.pop(generation, None):
            timer.cancel()

    async def close(self):
        pass

    def _emit_first_token(self, generation):
        del self._prefilling[generation]
        body = generation.request.body
        # The agent's own health probe has no seed.
        seed = int(body.rpartition(b"@@")[2][:4], 16) if b"@@" in body else 0
        token_count = int(_find_max_tokens(body)[1])
        answer = Answer(generation, TRAITS)
        answer.plan_from_text()
        answer.record_prompt(len(body) // 4 + answer.prefix.token_count, None)
        remaining_digits = _CHECK_DIGITS[seed + answer.prefix.token_count : seed + token_count]
        self._decoding[generation] = stream = (answer, remaining_digits[::-1], len(remaining_digits))
        self._emit_tokens([(generation, stream)], get_time_us())

    def _run_step(self):
        while self._due_us <= get_time_us():
            self._emit_tokens(list(self._decoding.items()), self._due_us)
            self._due_us += STEP_US
        self._loop.call_later(max(0.001, (self._due_us - get_time_us()) / 1e6), self._run_step)

    def _emit_tokens(self, streams, due_us):
        token_end = f"{due_us & 0xFFFFFFFF:08x}"
        for generation, (answer, remaining_digits, token_count) in streams:
            if remaining_digits:
                answer.add_text(CONTENT, remaining_digits.pop() + token_end, 1)
            if not remaining_digits:
                del self._decoding[generation]
                answer.finish(Ending("length", token_count))


@dataclass
class Machine:
    identity: MachineIdentity
    address: str

    async def wait_for_notice(self):
        await asyncio.Future()

    async def terminate(self):
        """No controller confirms the slot, and the agent must keep serving."""


async def register_replicas(config, machines):
    store = open_store(config.control_store, config.security)
    for machine in machines:
        record = SlotRecord(
            slot_id=machine.identity.slot_id,
            offering=OFFERING,
            revision=config.revision,
            state="ready",
            created_at=time.time(),
            address=machine.address,
        )
        await store.commit([], [Put(SLOT_PREFIX + record.slot_id, encode_slot(record))])
    await store.close()


async def serve_replica(config, machine, index):
    await serve_agent(config, machine, PacedEngine(int(index * GOLDEN_RATIO % 1 * STEP_US)))


def main():
    config_file, first_port, replica_count = sys.argv[1:]
    config, cores = load_config(Path(config_file)), sorted(os.sched_getaffinity(0))
    machines = [
        Machine(
            MachineIdentity(f"slot-{index}", f"machine-{index}", OFFERING, config.revision),
            f"127.0.0.1:{int(first_port) + index}",
        )
        for index in range(int(replica_count))
    ]
    asyncio.run(register_replicas(config, machines))
    for index, machine in enumerate(machines):
        if os.fork() == 0:
            os.sched_setaffinity(0, [cores[index % len(cores)]])
            run_process(partial(serve_replica, config, machine, index))
            return
    os.wait()


if __name__ == "__main__":
    main()
