import gc
import os

import pytest
from hypothesis import HealthCheck, settings

from spotmesh.runtime.credentials import loaded_secrets
from spotmesh.runtime.loaded_certificate import loaded_certificates

# Property tests are seeded, and their result does not depend on the machine's speed.
settings.register_profile(
    "deterministic", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("deterministic")


@pytest.fixture(autouse=True)
def forget_loaded_credentials():
    """A process keeps each token and certificate that it has loaded."""
    yield
    loaded_secrets.clear()
    loaded_certificates.clear()


def pytest_addoption(parser):
    parser.addoption(
        "--pin-workers",
        action="store_true",
        help="Give each xdist worker and its children their own CPUs.",
    )


def pytest_configure(config):
    """Clusters that are scored on latency must not share a CPU."""
    if config.getoption("--pin-workers") and "PYTEST_XDIST_WORKER" in os.environ:
        worker_count = int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
        worker_index = int(os.environ["PYTEST_XDIST_WORKER"].removeprefix("gw")) % worker_count
        cpus = sorted(os.sched_getaffinity(0))
        start, end = (len(cpus) * index // worker_count for index in (worker_index, worker_index + 1))
        os.sched_setaffinity(0, cpus[start:end])


def pytest_collection_modifyitems(items):
    """Start the longest scenario tests first. Only those that run for minutes have their own timeout."""
    items.sort(key=lambda item: not all(map(item.get_closest_marker, ("scenario", "timeout"))))


def pytest_collection_finish():
    """A full garbage collection of the imported modules takes 0.3 s, which would pause in-process servers."""
    gc.freeze()
