"""A monotonic clock for tests without timers, whose result must not depend on the machine's speed."""

import itertools
import time


def use_stepping_clock(monkeypatch):
    """Make time.monotonic() advance by one microsecond per call, and by nothing else."""
    monkeypatch.setattr(time, "monotonic", itertools.count(1000.0, 1e-6).__next__)
