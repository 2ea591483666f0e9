import json

from tests.audit.logs import list_exits, list_logged_errors


def test_errors_and_exits_are_read_from_every_log(tmp_path):
    (logs_directory := tmp_path / "run/logs").mkdir(parents=True)
    records = [
        {"level": "error", "message": "worker 1 ended with exit code -9; restarting it"},
        {"level": "info", "message": "a client sent Traceback (most recent call last)"},
        {"level": "error", "message": "a request failed with KeyError", "exception": "stack"},
        {"level": "error", "logger": "asyncio", "message": "Task was destroyed but it is pending!"},
    ]
    (logs_directory / "router-1-restarted.log").write_text("\n".join(map(json.dumps, records)))
    (logs_directory / "market.log").write_text(
        "the replica of m-1 exited unexpectedly with code 1\nTraceback (most recent call last):"
    )
    (tmp_path / "harness.log").write_text("ERROR ledger-1 exited unexpectedly with code 2")
    assert list_exits(tmp_path) == ["ledger-1", "m-1", "router-1 worker"]
    assert len(list_logged_errors(tmp_path)) == 3
