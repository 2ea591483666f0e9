import contextlib

import pytest

from tests.support.control_plane.world import create_world


@pytest.fixture
def start_world():
    """Return a function that starts controllers and, unless is_converged is False, waits for their fleet."""
    with contextlib.ExitStack() as stack:

        def start(config, *, is_converged=True, **options):
            world = stack.enter_context(create_world(config, **options))
            if is_converged:
                world.run_until(world.is_converged, 120)
                world.run_for(3)
            return world

        yield start
