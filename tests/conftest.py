from hypothesis import HealthCheck, settings

# Property tests are seeded, and their result does not depend on the machine's speed.
settings.register_profile(
    "deterministic", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("deterministic")
