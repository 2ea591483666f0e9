"""Builds run directories by hand, for the checker's tests."""

import math
from pathlib import Path

import msgspec

from spotmesh.sim.check import check_run
from spotmesh.sim.records import (
    AuditEvent,
    FaultRecord,
    JsonLinesWriter,
    ProcessSample,
    ReplicaAddress,
    RouterEndpoint,
    RunDirectory,
    RunEnd,
    RunMetadata,
    StatusSample,
    StoreSample,
    UnansweredRequest,
    write_json,
)
from spotmesh.sim.records.engine_log import EngineEvent, EngineLogWriter
from spotmesh.sim.records.history import (
    AttemptRecord,
    ExchangeRecord,
    Flag,
    HistoryWriter,
    Outcome,
    TrafficProgress,
)
from spotmesh.sim.records.types import SlotSummary
from spotmesh.sim.scenario import Scenario, write_scenario

START_TIME = 1_800_000_000.0
REGIONS = {"east": ("aws", "america"), "west": ("gcp", "america"), "north": ("azure", "europe")}


def create_scenario(*, duration_s=400, seed=1, events=(), service=None, replica=None, **traffic):
    """Three regions in three clouds, a floor of 4 replicas in 2 regions, and a load time of 30 s."""
    cloud = {
        "notice_s": 10,
        "reclaim_spread_s": 0,
        "spot_price": 10,
        "on_demand_price": 30,
        "on_demand_capacity": 5,
        "api_calls_per_s": 5,
        "api_burst": 5,
    }
    document = {
        "name": "recorded",
        "seed": seed,
        "duration_s": duration_s,
        "service": {"ttft_target_s": 1.5, "min_ready_replicas": 4, "min_regions": 2, "max_replicas": 50}
        | (service or {}),
        "replica": {
            "load_time_s": 30,
            "rated_streams": 10,
            "tokens_per_s": 30,
            "first_token_s": 0.2,
            "prefill_tokens_per_s": 1000,
        }
        | (replica or {}),
        "clouds": {name: cloud for name, _ in REGIONS.values()},
        "regions": {
            region: cloud | {"cloud": name, "geography": geography, "zones": {"a": {"spot_capacity": 5}}}
            for region, (name, geography) in REGIONS.items()
        },
        "round_trip_ms": {"america": {"europe": 80}},
        "traffic": {"requests_per_s": [[0, 1]], "origins": {"america": 1}, "mean_output_tokens": 30}
        | traffic,
        "events": list(events),
    }
    return msgspec.convert(document, Scenario)


class RecordedRun:
    """Starts as a valid run with two ready machines per region (east-0, east-1, ...) and one good request.

    Every time counts from time 0.
    """

    def __init__(self, path: Path):
        self.directory = RunDirectory(path)
        self.scenario = create_scenario()
        self.metadata = RunMetadata(
            start_time=START_TIME,
            api_key="key",
            model="model",
            routers=[RouterEndpoint(name=f"router-{name}", url="unused", region=name) for name in REGIONS],
            generator_hosts=["local"],
        )
        self.audit_logs = {region: [] for region in REGIONS}
        self.engine_logs = {}
        self.token_counts = {}
        self.slot_changes = {}
        self.degraded_intervals = []
        self.faults = []
        self.process_samples = []
        self.attempts = []
        self.chains = {}
        self.addresses = []
        self.unanswered_requests = []
        self.prompt_counts = {}
        for region in REGIONS:
            self.set_supply(region, -20, 10)
            self.add_process_sample(0, f"router-{region}", cpu_s=1.0)
            for index in range(2):
                self.add_machine(f"{region}-{index}", launch_s=-10, ready_s=-5)
        self.add_attempt(request_key=10**9)

    def add_audit_event(self, region, time_s, event, **fields):
        self.audit_logs[region].append(AuditEvent(time=START_TIME + time_s, event=event, **fields))

    def set_supply(self, region, time_s, sellable_count):
        self.add_audit_event(region, time_s, "supply", sellable_count=sellable_count)

    def set_slot(self, slot_id, time_s, state, machine_id=None):
        summary = None if state is None else SlotSummary(state, machine_id)
        self.slot_changes.setdefault(time_s, {})[slot_id] = summary

    def add_machine(self, machine_id, launch_s, ready_s=None, *, slot_id=None, is_tracked=True, **fields):
        slot_id = slot_id or f"slot-{machine_id}"
        self._add_machine_event(machine_id, launch_s, "launch", slot_id=slot_id, **fields)
        self.addresses.append(ReplicaAddress(START_TIME + launch_s, f"{machine_id}:1", machine_id))
        self.engine_logs[machine_id] = []
        self.add_engine_event(machine_id, launch_s, EngineEvent.LOAD)
        if ready_s is not None:
            self.add_engine_event(machine_id, ready_s, EngineEvent.READY)
        if is_tracked:
            self.set_slot(slot_id, launch_s, "loading", machine_id)

    def terminate_machine(self, machine_id, time_s, *, cause="reclaim", notice_s=None, closes_record=True):
        if notice_s is not None:
            self._add_machine_event(machine_id, notice_s, "notice")
        self._add_machine_event(machine_id, time_s, "terminate", cause=cause)
        if closes_record:
            self.set_slot(f"slot-{machine_id}", time_s + 1, None)

    def add_engine_event(self, machine_id, time_s, kind, request_key=0, delay_s=0.0):
        self.engine_logs[machine_id].append((time_s, kind, request_key, delay_s))

    def add_unanswered_request(self, machine_id, time_s, request_key):
        self.unanswered_requests.append(
            UnansweredRequest(START_TIME + time_s, f"{machine_id}:1", request_key)
        )

    def add_fault(self, fault_type, start_s, end_s, **fields):
        self.faults.append(
            FaultRecord(type=fault_type, time=START_TIME + start_s, end_time=START_TIME + end_s, **fields)
        )

    def add_process_sample(self, time_s, name, **fields):
        defaults = {"role": "router", "pid": 1, "cpu_s": 0.0, "memory_bytes": 100, "descriptor_count": 10}
        self.process_samples.append(ProcessSample(time=START_TIME + time_s, name=name, **defaults | fields))

    def add_attempt(self, **fields):
        """By default a good request of its own: due at 100 s at router-east, 30 tokens, ended 1.3 s later."""
        defaults = {
            "request_key": len(self.attempts) + 1000,
            "due_s": 100.0,
            "send_s": 0.001,
            "first_content_s": 0.3,
            "end_s": 1.3,
            "max_gap_s": 0.04,
            "round_trip_s": 0.0,
            "prompt_tokens": 100,
            "output_tokens": 30,
            "hang_up_tokens": 0,
            "received_tokens": 30,
            "tenant": 0,
            "router_index": 0,
            "status": 200,
            "outcome": Outcome.COMPLETE,
            "flag_bits": Flag.MARKED_COMPLETE,
        }
        self.attempts.append(AttemptRecord(**defaults | fields))

    def add_cut_stream(self, outcome, **fields):
        self.add_attempt(**{"outcome": outcome, "flag_bits": 0, "received_tokens": 10} | fields)

    def add_chain(self, *exchange_fields, **fields):
        """By default, each exchange lasts 0.6 s and goes to the next router."""
        defaults = {"attempt_index": 0, "cursor_key": 1, "status": 200, "has_marker_bytes": False}
        self.chains[len(self.attempts)] = [
            ExchangeRecord(
                **defaults
                | {"router_index": index, "send_s": 0.6 * index, "end_s": 0.6 * (index + 1)}
                | changes
            )
            for index, changes in enumerate(exchange_fields)
        ]
        self.add_attempt(
            **fields | {"flag_bits": fields.get("flag_bits", Flag.MARKED_COMPLETE) | Flag.RESUMING}
        )

    def add_refusal(self, **fields):
        defaults = {
            "status": 503,
            "outcome": Outcome.HTTP_ERROR,
            "flag_bits": Flag.HAS_RETRY_AFTER,
            "first_content_s": math.nan,
            "end_s": 0.01,
            "received_tokens": 0,
        }
        self.add_attempt(**defaults | fields)

    def write(self):
        directory = self.directory
        write_json(directory.metadata_file, self.metadata)
        directory.logs_directory.mkdir(exist_ok=True)
        write_scenario(self.scenario, directory.scenario_file)
        write_json(directory.end_file, RunEnd(START_TIME + self.scenario.duration_s + 10))
        seconds = range(math.ceil(self.scenario.duration_s) + 1)
        status_samples = [
            StatusSample(
                time=START_TIME + second, end_time=START_TIME + second, health=self._get_health(second)
            )
            for second in seconds
        ]
        store_samples = [
            StoreSample(time=START_TIME + time_s, changes=self.slot_changes.get(time_s, {}))
            for time_s in sorted({*seconds, *self.slot_changes})
        ]
        files = {
            directory.status_file: status_samples,
            directory.store_file: store_samples,
            directory.faults_file: self.faults,
            directory.addresses_file: self.addresses,
            directory.unanswered_file: self.unanswered_requests,
            directory.processes_file: self.process_samples,
            **{directory.get_audit_file(region): events for region, events in self.audit_logs.items()},
        }
        for path, records in files.items():
            writer = JsonLinesWriter(path)
            for record in records:
                writer.write(record)
            writer.close()
        for machine_id, events in self.engine_logs.items():
            log = EngineLogWriter(directory.get_engine_file(machine_id, 1))
            for time_s, kind, request_key, delay_s in events:
                log.write(kind, request_key, delay_s, at=START_TIME + time_s)
            log.add_tokens(self.token_counts.get(machine_id, 0))
            log.add_prompt_tokens(*self.prompt_counts.get(machine_id, (0, 0)))
            log.close()
        write_history(directory, 0, self.attempts, self.chains)

    def check(self):
        """Write the run, and return its report. The run must be valid."""
        self.write()
        report = check_run([self.directory.path], draws_timeline=False)
        assert report.invalid_reasons == []
        return report

    def _get_health(self, time_s):
        is_degraded = any(start_s <= time_s <= end_s for start_s, end_s in self.degraded_intervals)
        return "degraded" if is_degraded else "healthy"

    def _add_machine_event(self, machine_id, time_s, event, **fields):
        defaults = {"slot_id": f"slot-{machine_id}", "zone": "a", "capacity_type": "spot"}
        self.add_audit_event(
            machine_id.split("-")[0], time_s, event, machine_id=machine_id, **defaults | fields
        )


def write_history(directory, generator_index, attempts, chains=None, **progress_fields):
    history = HistoryWriter(directory.get_history_file(generator_index))
    for index, attempt in enumerate(attempts):
        history.write(attempt, (chains or {}).get(index, ()))
    history.close()
    counts = {"request_count": len({item.request_key for item in attempts}), "attempt_count": len(attempts)}
    counts["exchange_count"] = history.exchange_count
    progress = TrafficProgress(**counts | {"is_finished": True} | progress_fields)
    write_json(directory.get_progress_file(generator_index), progress)


def assert_violated(report, promise, clause_part):
    """Assert that the report has exactly one violated clause, and that it is the given one."""
    assert [(item.promise, clause_part in item.clause) for item in report.violations] == [(promise, True)]
    assert report.violations[0].examples
    assert [name for name, is_held in report.promises.items() if not is_held] == [promise]
    assert not report.passed
