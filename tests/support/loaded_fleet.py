"""A simulated data plane with one worker, whose replicas carry a chosen load of other workers.

Replicas have 100 streams, 10 tokens a second and 1,000 prompt tokens a second.
"""

import contextlib
import itertools
import random

import msgspec

from spotmesh.agent.session import WorkerSession
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload
from spotmesh.router.balancing.cells import CellPlan
from tests.support.data_plane import MODEL
from tests.support.simulated_data_plane import simulate_data_plane

LONGEST_ROUND_TRIP_S = 0.23
REPORT_DELAY_S = 0.22
"""Half of the longest round trip, and a worker's tick."""
SYSTEM_PROMPT = "You are a careful assistant. " * 20


class LoadedFleet:
    def __init__(self, plane):
        self.plane, self.run_for = plane, plane.loop.run_for
        self.worker = None
        self._sessions = {}
        self._stream_ids = itertools.count(1)

    def start(self, *loads, has_reuse=False, share_count=None):
        """Return one replica for each dict of round_trip_s and the arguments of set_load().

        The first share_count replicas are the share of the worker's cell. By default all are.
        """
        self.plane.add_replicas(len(loads))
        replicas = self.plane.replicas
        self._sessions = {replica: WorkerSession(replica, lambda frame: None) for replica in replicas}
        round_trips_s = [load.get("round_trip_s", 0.002) for load in loads]
        self.worker = self.plane.add_worker(round_trips_s, has_reuse=has_reuse)
        self.set_share(replicas[:share_count])
        self.set_loads(dict(zip(replicas, loads, strict=True)))
        return replicas

    def set_share(self, replicas):
        all_ids, share_ids = (
            {each.identity.slot_id for each in group} for group in (self._sessions, replicas)
        )
        self.worker.balancer.set_cell(CellPlan(frozenset(all_ids), 1, frozenset(share_ids)))

    def set_loads(self, loads):
        """Return once the worker knows of them. wait_s is then what is left of each prefill queue."""
        for replica, load in loads.items():
            self.set_streams(replica, load.get("streams", 0), load.get("flex_streams", 0))
            replica.meter.speed = load.get("speed", 1.0)
            replica.engine.set_speed(replica.meter.speed)
        self.run_for(1.0)
        for replica, load in loads.items():
            if wait_s := load.get("wait_s"):
                self.queue_prompt(replica, wait_s + REPORT_DELAY_S)
            if remaining_s := load.get("remaining_s"):
                replica.handover_at = self.plane.loop.time() + remaining_s + REPORT_DELAY_S
            replica.schedule_statuses()
        self.run_for(REPORT_DELAY_S)

    def set_streams(self, replica, stream_count, flex_stream_count=0):
        """The worker learns of the change only from the replica's next report."""
        session = self._sessions[replica]
        for stream_id in list(session.generations):
            session.cancel_stream(stream_id)
        for is_flex in [True] * flex_stream_count + [False] * stream_count:
            self._start_stream(replica, "x", 10_000, is_flex)

    def queue_prompt(self, replica, prefill_s):
        self._start_stream(replica, str(random.random()).ljust(int(prefill_s * 4000), "x"), 1)

    def send_request(self, *arguments, **fields):
        return self.plane.send_request(self.worker, *arguments, **fields)

    def send_turn(
        self, topic, turn_count=2, api_key_id=1, opening=None, system_prompt=SYSTEM_PROMPT, **fields
    ):
        messages = [
            {"role": "system", "content": system_prompt},
            {"role": "user", "content": opening or topic},
        ]
        for index in range(turn_count - 1):
            messages += [{"role": role, "content": f"{topic} {index}"} for role in ("assistant", "user")]
        return self.send_request(api_key_id=api_key_id, messages=messages, **fields)

    def find_replica(self, attempt, timeout_s=3.0):
        """Wait for the first token and return its replica, or None after a refusal, which must be fast."""
        for _ in range(round(timeout_s / 0.02)):
            if attempt.ttft_s is not None:
                return self.get_replica(attempt)
            if attempt.outcome != "open":
                assert attempt.duration_s < 0.2
                return None
            self.run_for(0.02)
        raise AssertionError(f"the request has neither a token nor a refusal after {timeout_s} s")

    def get_replica(self, attempt):
        """Return the replica that the request was last sent to."""
        slot_id = attempt.stream and attempt.stream.slot_id
        return next((each for each in self._sessions if each.identity.slot_id == slot_id), None)

    def _start_stream(self, replica, prompt, max_tokens, is_flex=False):
        body = msgspec.json.encode(
            {"model": MODEL, "prompt": prompt, "max_tokens": max_tokens, "stream": True}
        )
        workload = Workload(len(prompt) // 4, "committed", is_flex=is_flex)
        self._sessions[replica].start_stream(
            Start(next(self._stream_ids), "id", "completions", body, workload, "id", 0)
        )


@contextlib.contextmanager
def simulate_loaded_fleet(directory):
    rated = {"rated_streams": 100, "tokens_per_s": 10, "prefill_tokens_per_s": 1000, "first_token_s": 0.2}
    with simulate_data_plane(directory, 0, longest_round_trip_s=LONGEST_ROUND_TRIP_S, **rated) as plane:
        yield LoadedFleet(plane)
