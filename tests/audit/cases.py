"""The audited cluster, and the faults of each case."""

from dataclasses import dataclass, field

from tests.support.cluster import TINY_SCENARIO

REGION_BY_CLOUD = {"aws": "aws-us", "gcp": "gcp-eu", "azure": "azure-us"}
WORLD = {
    "duration_s": 600,
    "service": {"ttft_target_s": 1.5, "min_ready_replicas": 6, "min_regions": 3, "max_replicas": 24},
    "replica": TINY_SCENARIO["replica"] | {"load_time_s": 5, "rated_streams": 10, "cache_tokens": 500_000},
    "clouds": {
        cloud: TINY_SCENARIO["clouds"]["aws"] | {"list_delay_s": 2, "lost_reply_rate": 0.1}
        for cloud in REGION_BY_CLOUD
    },
    "regions": {
        "azure-us": {"cloud": "azure", "geography": "america", "zones": {"a": {"spot_capacity": 6}}},
    },
    "round_trip_ms": {"america": {"europe": 80}},
    "traffic": {"requests_per_s": [[0, 45]], "mean_output_tokens": 40},
}


@dataclass
class Case:
    store: str
    duration_s: float
    events: list[dict] = field(default_factory=list)
    """The scenario's events."""
    signals: list[tuple] = field(default_factory=list)
    """(at_s, method of SignalInjector, *arguments)"""
    requests_per_s: float = 30
    heavy_tenant_requests_per_s: float = 0
    flex_requests_per_s: float = 0
    service: dict = field(default_factory=dict)
    replica: dict = field(default_factory=dict)
    """These two change sections of WORLD."""


@dataclass
class FeatureCase(Case):
    """Adds the keys, clients and commands of features.py, two ledger shards and an overflow endpoint."""

    overflow: dict = field(default_factory=lambda: {"max_streams": 60, "price_ratio": 2})


def create_event(at_s, event_type, for_s, **keys):
    return {"at_s": at_s, "type": event_type, "for_s": for_s, **keys}


def create_role_event(at_s, event_type, for_s, role, count=1, source=None, **keys):
    return create_event(
        at_s, event_type, for_s, role=role, count=count, **keys, **({"from": source} if source else {})
    )


def create_reclaim(at_s, targets, fraction, for_s, **keys):
    return create_event(at_s, "reclaim", for_s, targets=targets, fraction=fraction, over_s=1, **keys)


PROCESS_SIGNALS = [
    (3, "kill_replicas", 1),
    (7, "pause_replicas", 2, 6),
    (10, "kill_worker", 0),
    (16, "pause_worker", 1, 6),
    (18, "pause_process", "ledger", 0, 4),
    (24, "pause_process", "router", 2, 8),
    (26, "kill_replicas", 2),
    (27, "kill_and_restart", "controller", 0, 2),
    (34, "kill_and_restart", "ledger", 1, 1),
    (38, "kill_and_restart", "router", 0, 1),
    (42, "pause_process", "controller", 1, 8),
    (46, "replace_router", 1),
    (50, "kill_and_restart", "ledger", 0, 1),
    (58, "kill_regions", "aws-us"),
]
ETCD_SIGNALS = [
    (4, "pause_etcd", "ledger_store", 0, 5),
    (14, "kill_etcd", "ledger_store", 1),
    (22, "kill_etcd", "store", 0),
    (32, "pause_etcd", "ledger_store", 2, 5),
    (44, "pause_process", "ledger_store", 0, 6),
    (52, "kill_etcd", "ledger_store", 0),
]

CASES = {
    "signals-etcd": Case("etcd", 65, signals=PROCESS_SIGNALS + ETCD_SIGNALS),
    "ledger-disks": Case(
        "etcd",
        95,
        [
            create_role_event(4, "kill", 2, "ledger_store", disk="old"),
            create_role_event(5, "kill", 3, "ledger"),
            create_role_event(20, "partition", 6, "ledger", source="ledger_store"),
            create_role_event(28, "kill", 2, "ledger_store", disk="empty"),
            create_role_event(36, "partition", 5, "ledger", source="router", one_way=True),
            create_role_event(44, "partition", 6, "ledger_store"),
            create_role_event(54, "pause", 9, "ledger", "all"),
            create_role_event(68, "kill", 2, "ledger_store", disk="old"),
            create_role_event(68, "kill", 2, "ledger_store", "all"),
            create_role_event(68, "kill", 2, "ledger", "all"),
        ],
    ),
    "control-plane": Case(
        "etcd",
        90,
        [
            create_reclaim(3, ["aws"], 0.6, 20),
            create_role_event(4, "pause", 14, "controller"),
            create_event(18, "api_outage", 10, targets=["gcp", "azure"], mode="lost_reply"),
            create_reclaim(19, ["gcp"], 0.5, 15),
            create_role_event(22, "kill", 4, "controller"),
            create_role_event(30, "kill", 3, "store", disk="old"),
            create_role_event(38, "partition", 10, "controller", source="store"),
            create_reclaim(39, ["azure"], 0.5, 10),
            create_role_event(54, "kill", 8, "store", "all", disk="empty"),
            create_role_event(54, "kill", 8, "controller", "all"),
        ],
    ),
    "signals-sqlite": Case("sqlite", 65, signals=PROCESS_SIGNALS),
    "partitions": Case(
        "sqlite",
        75,
        [
            create_event(4, "partition", 8, targets=["gcp-eu"]),
            create_role_event(17, "partition", 6, "replica", 2, one_way=True),
            create_event(27, "slow_replicas", 8, targets=["aws"], fraction=0.5, speed=0),
            create_role_event(39, "partition", 11, "router", source="replica"),
            create_role_event(54, "partition", 7, "router", source="ledger"),
            create_event(63, "slow_replicas", 6, targets=["all"], fraction=0.3, speed=0.2),
        ],
    ),
    "long-prompts": Case(
        "sqlite",
        75,
        [
            create_reclaim(42, ["gcp"], 0.5, 2, notice_s=1),
            create_event(54, "slow_replicas", 6, targets=["azure"], fraction=1.0, speed=0),
            create_reclaim(66, ["aws"], 0.5, 2, notice_s=0),
        ],
        requests_per_s=8,
        replica={"prefill_tokens_per_s": 20_000},
    ),
    "slow-workers": Case(
        "sqlite",
        60,
        [
            create_role_event(8, "throttle", 12, "router", "all", cpu_share=0.2),
            create_role_event(24, "pause", 14, "router", "all", workers=1),
            create_role_event(44, "throttle", 12, "router", "all", cpu_share=0.05, workers=1),
            create_reclaim(47, ["gcp"], 0.5, 2, notice_s=0),
        ],
    ),
    "broken-engines": Case(
        "sqlite",
        85,
        [
            create_event(4, "boot_failure", 81, targets=["aws"]),
            create_event(6, "slow_replicas", 79, targets=["aws", "gcp"], fraction=1.0, speed=0),
        ],
        requests_per_s=8,
        service={"min_regions": 2},
    ),
    "flex-eviction": Case(
        "sqlite",
        50,
        [create_event(1, "stockout", 49, targets=["all"], on_demand=True)],
        requests_per_s=8,
        flex_requests_per_s=20,
    ),
    "overload": Case(
        "sqlite",
        75,
        [
            create_event(1, "stockout", 59, targets=["all"], on_demand=True),
            create_reclaim(35, ["aws", "gcp"], 1.0, 25),
            create_role_event(42, "kill", 14, "controller", "all"),
        ],
        requests_per_s=8,
        heavy_tenant_requests_per_s=120,
    ),
    "features-together": FeatureCase(
        "sqlite",
        60,
        [create_reclaim(44, ["gcp"], 0.5, 10, notice_s=1)],
        signals=[
            (8, "kill_replicas", 1),
            (27, "kill_worker", 1),
            (32, "kill_and_restart", "ledger", 0, 1),
            (38, "pause_replicas", 1, 4),
            (52, "kill_and_restart", "ledger", 2, 1),
        ],
        requests_per_s=8,
        service={"initial_replicas": 8},
        replica={"tokens_per_s": 8, "rated_streams": 18},
    ),
}
