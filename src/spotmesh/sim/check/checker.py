"""Runs every check and score over one run, with one engine log or history in memory at a time."""

from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from spotmesh.config.base import ConfigError
from spotmesh.sim.check.capacity import CapacityScores
from spotmesh.sim.check.chain_promises import ChainPromises
from spotmesh.sim.check.delays import DelayAttribution
from spotmesh.sim.check.exposure import FaultIndex
from spotmesh.sim.check.fault_scores import FaultScores
from spotmesh.sim.check.fleet import EngineLog, Machine, build_machines, read_engine_logs
from spotmesh.sim.check.fleet_scores import score_cost, score_launches, score_shortage
from spotmesh.sim.check.floor_promise import check_replica_floor
from spotmesh.sim.check.histories import read_histories
from spotmesh.sim.check.overflow import measure_overflow
from spotmesh.sim.check.process_logs import check_no_internal_error
from spotmesh.sim.check.report import PROMISES, Report, ReportFields, Violations, compute_ratio
from spotmesh.sim.check.requests import RequestScores
from spotmesh.sim.check.residency_promise import ResidencyPromise
from spotmesh.sim.check.resources import score_resources
from spotmesh.sim.check.run import Run, load_run
from spotmesh.sim.check.slot_promises import check_no_double_launch, check_no_untracked
from spotmesh.sim.check.stalls import StallIndex
from spotmesh.sim.check.stream_promises import StreamPromises
from spotmesh.sim.check.time_use import score_time_use
from spotmesh.sim.records import RecordError, write_json
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.scenario.demand import compute_offered_load

MAX_INVALID_REASONS = 50


def check_run(directories: Sequence[Path], *, draws_timeline: bool = True) -> Report:
    """Score the run whose hosts wrote directories, and write report.json and timeline.png in the first.

    Raises ConfigError if they are not the directories of one run, or cannot be read.
    """
    try:
        run = load_run(directories)
        machines = build_machines(run)
        report = _build_report(run, machines)
        write_json(run.directories[0].report_file, report)
        if draws_timeline:
            from spotmesh.sim.check.timeline import draw_timeline  # matplotlib takes a second to import.

            draw_timeline(run, machines, report)
    except (RecordError, OSError) as error:
        raise ConfigError(str(error)) from None
    return report


def _build_report(run: Run, machines: list[Machine]) -> Report:
    violations = Violations()
    fault_index, fault_scores = FaultIndex(run, machines), FaultScores(run)
    stalls, residency = StallIndex(run), ResidencyPromise(run, violations)
    readers = fault_index.add_engine_log, fault_scores.add_engine_log, stalls.add_engine_log
    fields = _scan_engine_logs(run, machines, [*readers, residency.add_engine_log])
    delays = DelayAttribution(run, machines, stalls)
    chain_promises = ChainPromises(run, violations)
    scores, stream_promises = RequestScores(run), StreamPromises(run, violations)
    capacity = CapacityScores(run, machines)
    for history in read_histories(run):
        exposure = fault_index.find_exposure(history.attempts, history.exchanges)
        fault_scores.add_history(history, exposure, *scores.add_history(history, exposure))
        chain_promises.add_history(history, exposure)
        delays.add_history(history, exposure)
        stream_promises.add_history(history, exposure)
        capacity.add_history(history)
        residency.add_history(history)
    load = compute_offered_load(run.scenario)
    fields |= scores.finish(capacity) | capacity.finish() | stream_promises.finish()
    fields |= chain_promises.finish() | fault_scores.finish() | delays.finish()
    fields |= score_time_use(run, machines, stalls, delays.counts_by_host)
    fields |= check_replica_floor(run, machines, violations) | check_no_untracked(run, machines, violations)
    check_no_double_launch(machines, violations)
    check_no_internal_error(run, violations)
    overflow = measure_overflow(run, residency.add_engine_log)
    fields |= residency.finish()
    fields["generated_tokens"] += overflow.token_count
    fields |= score_cost(run, machines, load, scores.served_stream_s, overflow.stream_s)
    fields |= score_launches(run, machines) | score_resources(run)
    fields |= score_shortage(run, machines, load, scores.good_streams, scores.hang_up_streams)
    broken_promises = {violation.promise for violation in violations.to_list()}
    return Report(
        valid=not run.problems,
        invalid_reasons=run.problems[:MAX_INVALID_REASONS],
        promises={promise: promise not in broken_promises for promise in PROMISES},
        violations=violations.to_list(),
        excused_attempts=dict(sorted(violations.excused_counts.items())),
        scenario=run.scenario.name,
        seed=run.scenario.seed,
        fleet_scale=run.scenario.fleet_scale,
        stream_scale=run.scenario.stream_scale,
        policy=run.metadata.policy,
        store=run.metadata.store,
        duration_s=run.end_s,
        score_from_s=run.scenario.score_from_s,
        work_amplification=compute_ratio(fields["generated_tokens"], fields["received_tokens"]),
        **fields,
    )


def _scan_engine_logs(
    run: Run, machines: list[Machine], readers: Sequence[Callable[[EngineLog], None]]
) -> ReportFields:
    token_count = prompt_tokens = cached_tokens = crash_count = health_failure_count = kv_wait_count = 0
    max_wait_s = 0.0
    for log in read_engine_logs(run, machines):
        for read_log in readers:
            read_log(log)
        token_count += log.token_count
        prompt_tokens += log.prompt_tokens
        cached_tokens += log.cached_tokens
        is_wait = np.isin(log.records.kind, [EngineEvent.START, EngineEvent.RESUME, EngineEvent.KV_WAIT])
        max_wait_s = float(log.records.delay_s[is_wait].max(initial=max_wait_s))
        crash_count += int(np.count_nonzero(log.records.kind == EngineEvent.CRASH))
        health_failure_count += int(np.count_nonzero(log.records.kind == EngineEvent.UNHEALTHY))
        kv_wait_count += int(np.count_nonzero(log.records.kind == EngineEvent.KV_WAIT))
    return {
        "kv_waits": kv_wait_count,
        "generated_tokens": token_count,
        "cached_token_share": compute_ratio(cached_tokens, prompt_tokens),
        "engine_crashes": crash_count,
        "engine_health_failures": health_failure_count,
        "max_prefill_wait_s": round(max_wait_s, 5),
    }
