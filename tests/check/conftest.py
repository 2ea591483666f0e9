import pytest

from tests.support.recorded_run import RecordedRun


@pytest.fixture
def run(tmp_path):
    return RecordedRun(tmp_path / "run")
