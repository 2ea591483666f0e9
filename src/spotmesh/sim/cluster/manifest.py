"""cluster.json, for users and tools, and run.json, for the generators and the checker."""

from pathlib import Path

import msgspec

from spotmesh.runtime.admin import get_admin_url
from spotmesh.runtime.certificates import create_file
from spotmesh.sim.cluster.host import HostProcesses
from spotmesh.sim.cluster.plan import RunPlan
from spotmesh.sim.cluster.processes import list_group_members
from spotmesh.sim.cluster.secrets import read_api_key
from spotmesh.sim.records import RouterEndpoint, RunMetadata


class RouterEntry(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    url: str
    region: str
    pids: list[int]
    """The supervisor first, then its children. Empty for a router on another host."""


class ProcessEntry(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    role: str
    region: str
    admin_url: str | None
    pid: int | None
    """At time 0. It leads a process group with its children."""


class ClusterManifest(msgspec.Struct, frozen=True, kw_only=True):
    api_key: str
    model: str
    routers: list[RouterEntry]
    start_time: float
    config_file: str
    admin_token_file: str
    ca_file: str
    dashboard_url: str
    processes: list[ProcessEntry]


def _get_router_url(plan: RunPlan, name: str) -> str:
    router = plan.config.routers[name]
    return f"{'https' if router.tls else 'http'}://{router.address}"


def write_run_metadata(plan: RunPlan, time_zero: float) -> None:
    metadata = RunMetadata(
        start_time=time_zero,
        api_key=read_api_key(plan.config.security.api_keys_file),
        model=plan.config.model,
        routers=[
            RouterEndpoint(
                name=router.name,
                url=_get_router_url(plan, router.name),
                region=router.endpoint.region,
                host=router.host_name,
                worker_count=plan.config.routers[router.name].worker_count,
                weight_port=plan.config.routers[router.name].weight_port,
                forwarding_port=router.get_port("peer") if plan.options.hosts else None,
            )
            for router in plan.layout.list_instances("router")
        ],
        generator_hosts=plan.generator_hosts,
        control_regions={
            role: {each.name: each.endpoint.region for each in plan.layout.list_instances(role)}
            for role in ("controller", "store", "ledger", "ledger_store")
        },
        host=plan.host_name,
        hosts=list(plan.layout.hosts),
        policy=plan.config.policy.name,
        store=plan.options.store,
        ca_file=plan.secrets.ca_file if plan.settings.client_tls else None,
        has_emulated_delays=plan.settings.emulate_delays,
        has_client_addresses=True,
    )
    _write_private_json(plan.directory.metadata_file, metadata)


def write_manifest(host: HostProcesses, time_zero: float) -> ClusterManifest:
    plan, pids = host.plan, host.table.get_pids()
    security = plan.config.security
    groups = list_group_members(pids.values())
    manifest = ClusterManifest(
        api_key=read_api_key(security.api_keys_file),
        model=plan.config.model,
        routers=[
            RouterEntry(
                name=name,
                url=_get_router_url(plan, name),
                region=router.region,
                pids=sorted(groups[pids[name]], key=lambda pid: pid != pids[name]) if name in pids else [],
            )
            for name, router in plan.config.routers.items()
        ],
        start_time=time_zero,
        config_file=str(plan.config_file),
        admin_token_file=security.admin_token_file,
        ca_file=plan.secrets.ca_file,
        dashboard_url=get_admin_url(
            plan.layout.list_instances("controller")[0].get_address("admin"), security
        )
        + "/",
        processes=[
            ProcessEntry(
                name=item.name,
                role=item.endpoint.role,
                region=item.endpoint.region,
                admin_url=None
                if item.endpoint.role == "market"
                else get_admin_url(item.get_address("admin"), security),
                pid=pids.get(item.name),
            )
            for item in plan.layout.instances
        ],
    )
    _write_private_json(plan.directory.path / "cluster.json", manifest)
    return manifest


def _write_private_json(path: Path, record: object) -> None:
    """Replace the file atomically. It holds the API key, so only its owner may read it."""
    temporary_path = path.with_suffix(".tmp")
    temporary_path.unlink(missing_ok=True)
    create_file(temporary_path, msgspec.json.format(msgspec.json.encode(record)) + b"\n", is_secret=True)
    temporary_path.replace(path)
