"""Measures an engine by its tokens, because health checks slow down under load and pass during a hang."""

from spotmesh.agent.progress.generation import SAMPLE_INTERVAL_S
from spotmesh.agent.progress.meter import ProgressMeter

__all__ = ["SAMPLE_INTERVAL_S", "ProgressMeter"]
