import pytest

from tests.support.loaded_fleet import simulate_loaded_fleet


@pytest.fixture
def fleet(tmp_path):
    with simulate_loaded_fleet(tmp_path) as fleet:
        yield fleet
