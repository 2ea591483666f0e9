"""Reads a service's usage records."""

from pathlib import Path

from spotmesh.router.telemetry.usage_totals import UsageTotals


def read_lines(config):
    paths = sorted(Path(config.output_directory).glob("*.jsonl"))
    return [line for path in paths for line in path.read_bytes().splitlines()]


def read_totals(config):
    totals = UsageTotals()
    totals.add_lines(read_lines(config))
    return totals
