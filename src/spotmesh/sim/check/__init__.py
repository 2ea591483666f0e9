"""Scores a run from its records, and checks the promises. It never takes the product's word for anything."""

from spotmesh.sim.check.checker import check_run
from spotmesh.sim.check.report import Report
from spotmesh.sim.check.summary import print_report, print_time_tables

__all__ = ["Report", "check_run", "print_report", "print_time_tables"]
