import json
import re
from pathlib import Path

import msgspec
import pytest
import yaml
from msgspec import inspect

from spotmesh.config.loader import load_config
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.base import load_provider_module

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
HEADING_BY_SECTION = {
    "ServiceConfig": "Top level",
    "ReplicaConfig": "replica",
    "EngineConfig": "engine",
    "RegionConfig": "regions.NAME",
    "MachineTypeConfig": "machine_types.NAME",
    "RegionalTypeConfig": "regions.NAME.machine_types.NAME",
    "ReservationConfig": "regions.NAME.reservations[]",
    "ScheduleConfig": "schedules.NAME",
    "OverflowConfig": "overflow",
    "OverflowAgentConfig": "overflow.agents.NAME",
    "UsageRecordsConfig": "usage_records",
    "PolicyConfig": "policy",
    "RouterConfig": "routers.NAME",
    "CertificateConfig": "routers.NAME.tls",
    "LimitsConfig": "limits",
    "ControllerConfig": "controllers.NAME",
    "LedgerConfig": "ledger",
    "LedgerServerConfig": "ledger.shards[].servers.NAME",
    "SqliteConfig": "SQLite store",
    "EtcdConfig": "etcd store",
    "EtcdMemberConfig": "etcd store: members.NAME",
    "SecurityConfig": "security",
    "MutualTlsConfig": "security.tls",
}


def find_sections(field_type):
    match field_type:
        case inspect.StructType():
            return [field_type]
        case inspect.UnionType():
            return [section for member in field_type.types for section in find_sections(member)]
        case inspect.DictType():
            return find_sections(field_type.value_type)
    return []


def format_default(field):
    if field.required:
        return "required"
    return json.dumps(field.default_factory() if field.default is msgspec.NODEFAULT else field.default)


def collect_defaults(section):
    """Yield (heading, key, default) for every key that does not hold a section."""
    for field in section.fields:
        if not find_sections(field.type):
            yield HEADING_BY_SECTION[section.cls.__name__], field.name, format_default(field)
        item_type = field.type.item_type if isinstance(field.type, inspect.ListType) else field.type
        for child in find_sections(item_type):
            yield from collect_defaults(child)


def test_configuration_reference_lists_every_key_with_its_default():
    text = (REPOSITORY_DIRECTORY / "docs/reference/configuration.md").read_text().replace("`", "")
    documented = {
        (chapter.partition("\n")[0], key, default)
        for chapter in text.split("\n## ")
        for key, default in re.findall(r"^\| ([a-z_]+) \| (.*?) \|", chapter, re.MULTILINE)
    }
    assert documented == set(collect_defaults(inspect.type_info(ServiceConfig)))


@pytest.mark.parametrize("role", ["router", "store"])
def test_unit_with_child_processes_survives_an_oom_kill_of_one(role):
    unit = (REPOSITORY_DIRECTORY / f"deploy/systemd/spotmesh-{role}@.service").read_text()
    assert "\nOOMPolicy=continue\n" in unit


def test_example_configuration_is_valid_and_prometheus_scrapes_all_its_processes():
    path = REPOSITORY_DIRECTORY / "deploy/spotmesh.yaml"
    config = load_config(path)
    assert [region.provider for region in config.regions.values()] == ["ec2", "gce", "azure"]
    for name, region in config.regions.items():
        load_provider_module(region.provider).create_cloud_provider(config, name)
    (job,) = yaml.safe_load((path.parent / "prometheus/prometheus.yml").read_text())["scrape_configs"]
    targets = [target for group in job["static_configs"] for target in group["targets"]]
    assert sorted(targets) == sorted(re.findall(r'admin_address: "?([\w.:-]+)', path.read_text()))
