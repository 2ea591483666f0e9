"""One of a router's two worker processes stops, and later dies."""

import time
import urllib.request

import psutil
import pytest

from tests.support.cluster import start_cluster, wait_until

pytestmark = pytest.mark.scenario


def is_serving_new_connections(url):
    """The kernel gives each connection to either worker, so 30 of them reach both."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return all(opener.open(url + "/healthz", timeout=20).status == 200 for _ in range(30))


def test_new_connections_are_served_while_a_worker_is_stopped_and_after_its_restart(tmp_path):
    with start_cluster(tmp_path, None, "--set", "routers.*.worker_count=2") as cluster:
        router = cluster.manifest["routers"][0]
        supervisor = psutil.Process(router["pids"][0])

        def list_workers():
            return [child for child in supervisor.children() if "spawn_main" in " ".join(child.cmdline())]

        stopped, other = list_workers()
        stopped.suspend()
        try:
            assert is_serving_new_connections(router["url"])
        finally:
            stopped.kill()
        wait_until(lambda: not stopped.is_running() and len(list_workers()) == 2, "the worker's restart")
        (restarted,) = set(list_workers()) - {other}
        wait_until(lambda: len(restarted.net_connections()) > 2, "the restarted worker's links")
        other.suspend()
        try:
            time.sleep(1)
            assert is_serving_new_connections(router["url"])
        finally:
            other.resume()
