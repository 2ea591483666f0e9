"""One warm fleet under steady traffic, on which events can be played."""

import contextlib
import gc
import logging
import random

from msgspec.structs import replace

from benchmarks.goodput.clients import BAD_CAUSES, Clients
from benchmarks.goodput.fleet import Fleet
from benchmarks.goodput.history import HISTORY_S, replay_history
from benchmarks.goodput.loop import VirtualLoop
from benchmarks.goodput.prompts import EmptyPrompts, TextPrompts
from spotmesh.sim.scenario.schema import interpolate_curve

LINK_SETUP_S = 12.0
INTERVAL_S = 5

logger = logging.getLogger(__name__)


def hold_final_rate(scenario):
    """Return the scenario without its ramp and its events."""
    traffic = scenario.traffic
    curve = [(0.0, interpolate_curve(traffic.requests_per_s, scenario.duration_s))]
    return replace(
        scenario,
        events=[],
        score_from_s=0.0,
        duration_s=HISTORY_S + 400,
        traffic=replace(traffic, requests_per_s=curve),
    )


class Run:
    def __init__(self, fleet, clients):
        self.fleet, self.clients = fleet, clients

    def play_intervals(self, duration_s):
        """Return the changes of all totals in each INTERVAL_S. A bad request counts when it is certain."""
        fleet, intervals = self.fleet, []
        for _ in range(round(duration_s / INTERVAL_S)):
            self._collect_totals()
            self.clients.play_until(fleet.loop.now + INTERVAL_S)
            self.clients.check_open_streams()
            intervals.append(self._collect_totals())
            logger.info("%.0f s: %s", fleet.loop.now, dict(intervals[-1]))
            gc.collect(0)
        return intervals

    def _collect_totals(self):
        totals = self.fleet.totals
        for worker in self.fleet.workers:
            counters = worker.dispatcher.counters
            totals.update({name: counters.totals[name] for name in ("rejections", "handovers", "resumes")})
            counters.clear()
        changes = totals.copy()
        changes["bad"] = sum(totals[cause] for cause in BAD_CAUSES)
        totals.clear()
        return changes


@contextlib.contextmanager
def start_run(scenario, replica_count, worker_count, *, has_text=False, is_cold=False):
    """is_cold starts at the scenario's time 0, with empty caches and its own rates."""
    random_state, loop = random.getstate(), VirtualLoop(HISTORY_S * (not is_cold) - LINK_SETUP_S)
    random.seed(scenario.seed)
    gc.disable()
    try:
        with loop.activate():
            fleet = Fleet(
                scenario if is_cold else hold_final_rate(scenario), loop, replica_count, worker_count
            )
            clients = Clients(fleet, TextPrompts if has_text else EmptyPrompts)
            with fleet.replace_network(), clients.prompts.replace_parser():
                loop.run_until(loop.now + LINK_SETUP_S / 2)
                if is_cold:
                    loop.run_until(0.0)
                else:
                    replay_history(fleet, clients)
                yield Run(fleet, clients)
    finally:
        gc.enable()
        random.setstate(random_state)
