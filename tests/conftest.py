import gc

from hypothesis import HealthCheck, settings

# Property tests are seeded, and their result does not depend on the machine's speed.
settings.register_profile(
    "deterministic", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("deterministic")


def pytest_collection_finish():
    """A full garbage collection of the imported modules takes 0.3 s, which would pause in-process servers."""
    gc.freeze()
