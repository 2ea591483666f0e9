"""Turns a scenario and the command's options into everything that one host needs before it starts."""

import contextlib
import fcntl
import shutil
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import write_config
from spotmesh.config.policy import PolicyName
from spotmesh.config.service import ServiceConfig
from spotmesh.config.validation import validate_service
from spotmesh.sim.cluster.affinity import CpuAssignment, assign_cpus
from spotmesh.sim.cluster.hosts import (
    LOCAL_HOST_NAME,
    create_local_host,
    load_hosts,
    load_local_host,
    validate_shards,
)
from spotmesh.sim.cluster.layout import Instance, Layout, assign_generators, create_layout
from spotmesh.sim.cluster.ports import LOOPBACK_HOST, PortReservation, PortSequence
from spotmesh.sim.cluster.secrets import RunSecrets, prepare_secrets
from spotmesh.sim.cluster.service_config import derive_service_config
from spotmesh.sim.cluster.settings import HarnessSettings, extract_harness_settings, override_service_config
from spotmesh.sim.cluster.state import StateDirectory
from spotmesh.sim.network.topology import Role
from spotmesh.sim.records import RunDirectory, write_json
from spotmesh.sim.scenario import Scenario, derive_fleet_config, write_scenario
from spotmesh.sim.traffic import count_generators

StoreKind = Literal["sqlite", "etcd"]
STORE_ROLES = ("store", "ledger_store")
PROMISED_FIELDS = ("ttft_target_s", "min_ready_replicas", "min_regions", "max_replicas")
OUTPUT_DIRECTORIES = ("clients", "data", "engines", "logs", "markets", "secrets", "stalls")
OUTPUT_FILES = (
    *("cluster.json", "end.json", "report.json", "run.json", "scenario.json", "service.yaml", "timeline.png"),
    *(
        "addresses.jsonl",
        "faults.jsonl",
        "hosts.jsonl",
        "processes.jsonl",
        "status.jsonl",
        "store.jsonl",
        "unanswered.jsonl",
    ),
)


@dataclass(frozen=True)
class HostOptions:
    """For a run over several hosts. Only host_name differs between them."""

    hosts_file: Path
    host_name: str
    start_time: float
    """Time 0, in Unix seconds."""
    secrets_directory: Path


@dataclass(frozen=True)
class RunOptions:
    run_directory: Path
    store: StoreKind = "sqlite"
    policy: PolicyName = "risk"
    has_traffic: bool = True
    """Without traffic, the cluster runs until it is cancelled, and outlives processes that others kill."""
    settings: Mapping[str, Any] = field(default_factory=dict)
    """As for --set."""
    entry_points: Mapping[Role, str] = field(default_factory=dict)
    """Replaces entries of spec.ENTRY_POINTS. The processes inherit sys.path."""
    data_directory: Path | None = None
    hosts: HostOptions | None = None
    local_hosts_file: Path | None = None
    """A hosts file with a single host, which replaces the default placement on one machine."""


@dataclass(frozen=True)
class RunPlan:
    scenario: Scenario
    options: RunOptions
    settings: HarnessSettings
    directory: RunDirectory
    data_directory: Path
    host_name: str
    is_rejoining: bool
    layout: Layout
    secrets: RunSecrets
    config: ServiceConfig
    generator_hosts: list[str]
    cpus: CpuAssignment | None

    @property
    def state_directory(self) -> StateDirectory:
        return StateDirectory.from_run_path(self.directory.path)

    @property
    def config_file(self) -> Path:
        return self.directory.path / "service.yaml"

    @property
    def local_instances(self) -> list[Instance]:
        return [instance for instance in self.layout.instances if instance.host_name == self.host_name]

    @property
    def is_observer(self) -> bool:
        """Whether this host records status and slot records. A host with a market never restarts."""
        return self.layout.list_instances("market")[0].host_name == self.host_name


@contextlib.contextmanager
def prepare_run(scenario: Scenario, options: RunOptions) -> Iterator[RunPlan]:
    """Fill the run directory, and hold it and the run's ports until exit. Bad input raises ConfigError."""
    settings = extract_harness_settings(options.settings)
    _validate_store(scenario, options)
    directory = RunDirectory(options.run_directory.absolute())
    host_name = options.hosts.host_name if options.hosts else LOCAL_HOST_NAME
    with contextlib.ExitStack() as stack:
        layout = _create_layout(scenario, options, settings, stack)
        is_rejoining = options.hosts is not None and _is_rejoining(options.hosts, layout)
        try:
            stack.enter_context(_claim_directory(directory.path, keep_output=is_rejoining))
            data_directory = directory.path / "data"
            if options.data_directory:
                run_id = options.hosts.start_time if options.hosts else time.time()
                data_directory = options.data_directory.absolute() / f"run-{run_id:.0f}" / host_name
            data_directory.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise ConfigError(f"cannot write to {error.filename}: {error.strerror}") from None
        secrets = prepare_secrets(
            directory.path / "secrets",
            options.hosts.secrets_directory if options.hosts else None,
            [LOOPBACK_HOST, *(host.address for host in layout.hosts.values())],
            has_tls=settings.tls or options.hosts is not None,
            resident_geographies=scenario.traffic.residency,
        )
        config = derive_service_config(
            scenario,
            layout,
            secrets,
            data_directory,
            policy=options.policy,
            has_client_tls=settings.client_tls,
        )
        config = override_service_config(config, options.settings)
        cpus = None
        if settings.pin_cpus:
            names = [each.name for each in layout.list_instances("router") if each.host_name == host_name]
            cpus = assign_cpus({name: config.routers[name].worker_count for name in names})
            config = cpus.pin_workers(config)
        validate_service(config)
        generator_count = (settings.generators or count_generators(scenario)) if options.has_traffic else 0
        plan = RunPlan(
            scenario=scenario,
            options=options,
            settings=settings,
            directory=directory,
            data_directory=data_directory,
            host_name=host_name,
            is_rejoining=is_rejoining,
            layout=layout,
            secrets=secrets,
            config=config,
            generator_hosts=assign_generators(scenario, layout, generator_count),
            cpus=cpus,
        )
        # The checker judges the promises by this file, so it must have the values that --set changed.
        service = replace(scenario.service, **{name: getattr(config, name) for name in PROMISED_FIELDS})
        write_scenario(replace(scenario, service=service), directory.scenario_file)
        if scenario.traffic.requests_file:
            directory.clients_directory.mkdir(exist_ok=True)
            shutil.copyfile(scenario.traffic.requests_file, directory.lengths_file)
        write_config(config, plan.config_file)
        write_json(plan.state_directory.topology_file, layout.topology)
        directory.faults_file.touch()
        yield plan


def _validate_store(scenario: Scenario, options: RunOptions) -> None:
    if options.store == "etcd":
        if shutil.which("etcd") is None:
            raise ConfigError("--store etcd requires the program `etcd` on PATH")
        return
    if options.hosts:
        raise ConfigError("--hosts requires --store etcd")
    for event in scenario.events:
        for role in (getattr(event, "role", None), getattr(event, "from_role", None)):
            if role in STORE_ROLES:
                raise ConfigError(
                    f"the {event.type} event at {event.at_s:g} s names `{role}`, which requires --store etcd"
                )


def _create_layout(
    scenario: Scenario, options: RunOptions, settings: HarnessSettings, stack: contextlib.ExitStack
) -> Layout:
    fleet = derive_fleet_config(scenario)
    allocators: dict[str, Callable[[int], int]]
    if options.hosts:
        hosts_file = load_hosts(options.hosts.hosts_file, scenario)
        hosts = hosts_file.hosts
        if options.hosts.host_name not in hosts:
            raise ConfigError(f"{options.hosts.hosts_file} has no host {options.hosts.host_name!r}")
        allocators = {name: PortSequence(name, hosts_file.first_port).allocate_ports for name in hosts}
    else:
        host = create_local_host(scenario, fleet, settings)
        if options.local_hosts_file:
            host = load_local_host(options.local_hosts_file, scenario, host)
        if options.store != "etcd":
            host = replace(host, store_members=(), ledger_store_members=())
        hosts = {LOCAL_HOST_NAME: host}
        allocators = {
            LOCAL_HOST_NAME: stack.enter_context(contextlib.closing(PortReservation())).allocate_ports
        }
    validate_shards(hosts, settings.ledger_shards)
    return create_layout(
        scenario,
        fleet,
        hosts,
        allocators,
        emulate_delays=settings.emulate_delays,
        shard_count=settings.ledger_shards,
    )


def _is_rejoining(options: HostOptions, layout: Layout) -> bool:
    if time.time() < options.start_time:
        return False
    host = layout.hosts[options.host_name]
    if host.markets or host.replicas or host.routers:
        raise ConfigError(
            f"--start-time {options.start_time:.0f} has passed, and host {options.host_name} cannot join "
            "a run in progress: its markets, replicas and traffic generators keep their state in memory"
        )
    return True


@contextlib.contextmanager
def _claim_directory(path: Path, *, keep_output: bool) -> Iterator[None]:
    """Lock the run directory, and remove the output of an earlier run. Other files stay."""
    state_path = StateDirectory.from_run_path(path).path
    outputs = [path / name for name in (*OUTPUT_DIRECTORIES, *OUTPUT_FILES) if (path / name).exists()]
    if outputs and not (state_path / "lock").exists():
        raise ConfigError(f"{outputs[0]} exists and is not from an earlier run; choose another --run-dir")
    state_path.mkdir(parents=True, exist_ok=True)
    with (state_path / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(f"another run is using {path}") from None
        for output in () if keep_output else outputs:
            if output.is_dir():
                shutil.rmtree(output)
            else:
                output.unlink()
        yield
