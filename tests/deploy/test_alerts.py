import json
import re
import subprocess
from pathlib import Path

import pytest
import yaml

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
RULES_FILE = REPOSITORY_DIRECTORY / "deploy/prometheus/alerts.yml"
ALERT_NAMES = [
    rule["alert"] for group in yaml.safe_load(RULES_FILE.read_text())["groups"] for rule in group["rules"]
]

# Series in promtool's notation: START+STEPxCOUNT, one sample per 15 s.
HEALTHY_SERIES = {
    "spotmesh_router_admitted_total{}": "0+1000x300",
    "spotmesh_router_refused_total{}": "0+5x300",
    "spotmesh_router_failed_total{}": 0,
    'spotmesh_router_ttft_seconds_bucket{le="1.5"}': "0+995x300",
    "spotmesh_router_ttft_seconds_count{}": "0+1000x300",
    "spotmesh_router_lost_usage_records_total{}": 3,
    "spotmesh_router_ready{}": 1,
    "spotmesh_router_degraded{}": 0,
    "spotmesh_router_backlog_seconds{}": 0,
    "spotmesh_controller_is_leader{}": 1,
    "spotmesh_controller_degraded{}": 0,
    "spotmesh_controller_target_replicas{}": 9,
    "spotmesh_controller_max_replicas{}": 10,
    'spotmesh_controller_machines{capacity_type="spot"}': 8,
    'spotmesh_controller_machines{capacity_type="on-demand"}': 1,
    'spotmesh_controller_api_reachable{region="east"}': 1,
    'spotmesh_controller_decisions_total{action="adopt"}': 3,
    "spotmesh_controller_launches_paused{}": 0,
    "up{}": 1,
    'spotmesh_ledger_state{state="active"}': 1,
    "spotmesh_store_ready{}": 1,
    "spotmesh_store_database_bytes{}": 70,
    "spotmesh_store_quota_bytes{}": 100,
    "spotmesh_certificate_expiry_timestamp_seconds{}": 31 * 86400,
    'spotmesh_controller_replica_certificate_expiry_timestamp_seconds{region="east"}': 31 * 86400,
}
FAULTS = {
    "SpotmeshRequestsRefused": {"spotmesh_router_refused_total{}": "0+20x300"},
    "SpotmeshStreamsFailing": {"spotmesh_router_failed_total{}": "0+2x300"},
    "SpotmeshFirstTokenSlow": {'spotmesh_router_ttft_seconds_bucket{le="1.5"}': "0+980x300"},
    "SpotmeshUsageRecordsLost": {"spotmesh_router_lost_usage_records_total{}": "3x270 4x30"},
    "SpotmeshRouterNotReady": {"spotmesh_router_ready{}": 0},
    "SpotmeshRouterSaturated": {"spotmesh_router_backlog_seconds{}": 0.5},
    "SpotmeshDegraded": {"spotmesh_controller_degraded{}": 1},
    "SpotmeshAtMaxReplicas": {"spotmesh_controller_target_replicas{}": 10},
    "SpotmeshOnDemandFallback": {'spotmesh_controller_machines{capacity_type="on-demand"}': 4},
    "SpotmeshCloudApiUnreachable": {'spotmesh_controller_api_reachable{region="east"}': 0},
    "SpotmeshUntrackedMachines": {'spotmesh_controller_decisions_total{action="adopt"}': "3x270 4x30"},
    "SpotmeshLaunchesPaused": {"spotmesh_controller_launches_paused{}": 1},
    "SpotmeshProcessDown": {"up{}": 0},
    "SpotmeshNoLeader": {"spotmesh_controller_is_leader{}": 0},
    "SpotmeshLedgerUnavailable": {'spotmesh_ledger_state{state="active"}': 0},
    "SpotmeshLedgerHalted": {'spotmesh_ledger_state{state="halted"}': 1},
    "SpotmeshStoreMemberNotReady": {"spotmesh_store_ready{}": 0},
    "SpotmeshStoreNearQuota": {"spotmesh_store_database_bytes{}": 90},
    "SpotmeshCertificateExpiring": {"spotmesh_certificate_expiry_timestamp_seconds{}": 29 * 86400},
}


def run_promtool(*arguments):
    result = subprocess.run(["promtool", *arguments], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.external
def test_promtool_accepts_the_rules_and_the_scrape_configuration():
    run_promtool("check", "rules", RULES_FILE)
    run_promtool("check", "config", "--syntax-only", RULES_FILE.with_name("prometheus.yml"))


@pytest.mark.external
@pytest.mark.parametrize("alert_name", [None, *ALERT_NAMES])
def test_each_fault_fires_its_alert_and_no_other(alert_name, tmp_path):
    assert_firing_alerts(
        FAULTS[alert_name] if alert_name else {}, [alert_name] if alert_name else [], tmp_path
    )


@pytest.mark.external
def test_shard_without_a_running_server_is_unavailable_beside_a_healthy_one(tmp_path):
    fault = {'up{role="ledger",shard="1"}': 0}
    assert_firing_alerts(fault, ["SpotmeshLedgerUnavailable", "SpotmeshProcessDown"], tmp_path)


@pytest.mark.external
def test_certificate_of_a_replica_is_covered_without_a_scrape_of_it(tmp_path):
    fault = {'spotmesh_controller_replica_certificate_expiry_timestamp_seconds{region="east"}': 29 * 86400}
    assert_firing_alerts(fault, ["SpotmeshCertificateExpiring"], tmp_path)


def assert_firing_alerts(fault_series, alert_names, tmp_path):
    series = [
        {
            "series": name.replace("{", '{job="spotmesh",instance="host",'),
            "values": values if isinstance(values, str) else f"{values}+0x300",
        }
        for name, values in (HEALTHY_SERIES | fault_series).items()
    ]
    check = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "70m",
        "exp_samples": [
            {"labels": f'{{alertname="{alert_name}"}}', "value": 1} for alert_name in alert_names
        ],
    }
    test = {"interval": "15s", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES_FILE)], "tests": [test]}))
    run_promtool("test", "rules", tmp_path / "test.yml")


def test_runbook_has_a_section_for_each_alert():
    runbook = (REPOSITORY_DIRECTORY / "docs/how-to/runbook.md").read_text()
    assert re.findall(r"^### (Spotmesh\w+)$", runbook, re.MULTILINE) == ALERT_NAMES
