"""Starts each proxy and its replicas. Ports are fixed, because every case has its own network namespace."""

import json
import os
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import msgspec

from benchmarks.router.model import CORES_PER_WORKER
from spotmesh.runtime.certificates import create_authority

PROXY_PORT = 8000
ADMIN_PORT = 8001
LEDGER_PORT = 8002
FIRST_REPLICA_PORT = 10_000
START_TIMEOUT_S = 60
PEERS = ("haproxy", "haproxy-h2", "nginx", "sglang")

HAPROXY_CONFIG = """
global
  nbthread 1
  maxconn 9900
  tune.pool-high-fd-ratio 100
  tune.pool-low-fd-ratio 100
defaults
  mode http
  option http-no-delay
  timeout connect 5s
  timeout client 120s
  timeout server 120s
  http-reuse always
frontend clients
  bind 127.0.0.1:{port} {tls}
  default_backend replicas
backend replicas
  balance leastconn
{servers}
"""
NGINX_CONFIG = """
daemon off; master_process off; user root; pid nginx.pid; error_log stderr crit;
events {{ worker_connections 19900; multi_accept on; }}
http {{
  access_log off; tcp_nodelay on; keepalive_requests 10000000; client_body_buffer_size 16k;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
  uwsgi_temp_path temp; scgi_temp_path temp;
  upstream replicas {{ least_conn; {servers} keepalive 2000; keepalive_requests 10000000; }}
  server {{
    listen 127.0.0.1:{port} backlog=8192;
    location / {{
      proxy_pass http://replicas; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_buffering off;
    }}
  }}
}}
"""


def wait_until(condition, description):
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"{description} did not happen within {START_TIMEOUT_S} s")


def wait_until_listening(port):
    wait_until(lambda: not socket.create_connection(("127.0.0.1", port)).close(), f"listening on port {port}")


def fetch_json(url, tls_context=None):
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
    )
    request = urllib.request.Request(url, headers={"Authorization": "Bearer benchmark-api-key"})
    with opener.open(request, timeout=5) as response:
        return json.load(response)


class Deployment:
    """Files go to the working directory. The processes end with the case's PID namespace."""

    def __init__(self, case, tools, cores):
        worker_count = case.worker_count
        self.proxy_cores = cores[:worker_count]
        self.replica_cores = cores[worker_count : 2 * worker_count]
        self.generator_cores = cores[2 * worker_count : CORES_PER_WORKER * worker_count]
        self.storm_cores = cores[CORES_PER_WORKER * worker_count :]
        self.ports = [PROXY_PORT]
        self._case = case
        self._tools = tools
        self._authority = create_authority(Path("certificates").absolute())
        self._certificate = self._authority.issue_server_certificate("proxy", ["127.0.0.1"])

    def start_process(self, cores, *command, **options):
        options.setdefault("stdout", sys.stderr)
        return subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *map(str, command)], **options)

    def start_proxy(self):
        """Return the process that is measured, together with its children."""
        case = self._case
        if case.proxy in self._tools.source_trees:
            return self._start_spotmesh()
        ports = range(FIRST_REPLICA_PORT, FIRST_REPLICA_PORT + case.count_replicas())
        backend_command = (f"{self._tools.build_directory}/backend", ports[0], len(ports))
        if case.proxy == "floor":
            # The generators connect to the replicas, whose sends are the measurement.
            self.ports = ports
            process = self.start_process(self.proxy_cores, *backend_command, case.flush_interval_s * 1e6)
        else:
            self.start_process(self.replica_cores, *backend_command, case.flush_interval_s * 1e6)
            wait_until_listening(ports[-1])
            process = self.start_process(self.proxy_cores, *self._configure_peer(ports))
        wait_until_listening(self.ports[-1])
        if case.proxy == "sglang":
            url = f"http://127.0.0.1:{PROXY_PORT}/readiness"
            wait_until(lambda: fetch_json(url)["healthy_workers"] == len(ports), "sglang-router's readiness")
        return process

    def _configure_peer(self, ports):
        proxy = self._case.proxy
        if proxy == "sglang":
            return [
                *(self._tools.sglang_python, "-m", "sglang_router.launch_router", "--log-level", "error"),
                *("--host", "127.0.0.1", "--port", PROXY_PORT, "--policy", "round_robin"),
                *("--prometheus-host", "127.0.0.1", "--prometheus-port", ADMIN_PORT),
                *("--worker-startup-check-interval", 1, "--worker-urls"),
                *(f"http://127.0.0.1:{port}" for port in ports),
            ]
        if proxy == "nginx":
            servers = " ".join(f"server 127.0.0.1:{port};" for port in ports)
            Path("nginx.conf").write_text(NGINX_CONFIG.format(port=PROXY_PORT, servers=servers))
            return ["nginx", "-e", "stderr", "-p", Path.cwd(), "-c", "nginx.conf"]
        protocol = "proto h2" if proxy == "haproxy-h2" else ""
        servers = "\n".join(f"  server replica{port} 127.0.0.1:{port} {protocol}" for port in ports)
        files = (self._certificate.certificate_file, self._certificate.key_file)
        Path("proxy.pem").write_text("".join(Path(file).read_text() for file in files))
        tls = "ssl crt proxy.pem" if self._case.has_client_tls else ""
        Path("haproxy.cfg").write_text(HAPROXY_CONFIG.format(port=PROXY_PORT, tls=tls, servers=servers))
        return ["haproxy", "-db", "-f", "haproxy.cfg"]

    def _start_spotmesh(self):
        case, replica_count = self._case, self._case.count_replicas()
        Path("service.json").write_bytes(msgspec.json.encode(self._build_service_config()))
        source_tree = self._tools.source_trees[case.proxy]
        environment = os.environ | {"PYTHONPATH": f"{source_tree}/src"}
        role_command = (sys.executable, "-m", "spotmesh")
        self.start_process(
            self.replica_cores, *role_command, "ledger", "--config", "service.json", env=environment
        )
        replicas_command = (
            sys.executable,
            "-P",
            Path(__file__).with_name("fixed_interval.py"),
            case.flush_interval_s if case.has_fixed_interval else "adaptive",
            f"{source_tree}/benchmarks/router/replicas.py",
            "service.json",
        )
        self.start_process(
            self.replica_cores + self.generator_cores,
            *replicas_command,
            FIRST_REPLICA_PORT,
            replica_count,
            env=environment,
        )
        for index in range(replica_count):
            wait_until_listening(FIRST_REPLICA_PORT + index)
        if case.alternates_accounting:
            role_command = (sys.executable, "-P", Path(__file__).with_name("alternating_router.py"))
        router = self.start_process(
            self.proxy_cores, *role_command, "router", "--config", "service.json", env=environment
        )
        wait_until(lambda: self._fetch_router_status()["health"] == "healthy", "the router's readiness")
        for pid, core in zip(self._fetch_router_status()["worker_pids"], self.proxy_cores, strict=True):
            os.sched_setaffinity(pid, [core])
        # Every worker has reported ready, and listens by its next tick.
        time.sleep(0.3)
        return router

    def _fetch_router_status(self):
        if not self._case.has_internal_tls:
            return fetch_json(f"http://127.0.0.1:{ADMIN_PORT}/status")
        context = ssl.create_default_context(cafile=self._authority.ca_file)
        context.load_cert_chain("certificates/node.crt", "certificates/node.key")
        return fetch_json(f"https://127.0.0.1:{ADMIN_PORT}/status", context)

    def _build_service_config(self):
        case, directory = self._case, Path.cwd()
        Path("secret").write_text("benchmark-api-key")
        Path("keys").write_text(f"benchmark-api-key {case.key_options}")
        security = dict.fromkeys(("cluster_token_file", "admin_token_file"), f"{directory}/secret")
        security["api_keys_file"] = f"{directory}/keys"
        if case.has_internal_tls:
            security["tls"] = self._authority.issue_node_certificate("node", ["127.0.0.1"])
        region = {
            "cloud": "local",
            "geography": "local",
            "zones": ["a"],
            "provider": "market",
            "notice_s": 30,
        }
        ledger_server = {
            "address": f"127.0.0.1:{LEDGER_PORT}",
            "admin_address": f"127.0.0.1:{LEDGER_PORT + 1}",
        }
        ledger_store = {"kind": "sqlite", "database_file": f"{directory}/ledger.db"}
        usage_records = {}
        if case.has_usage_records:
            # Unlike /dev/shm, this ends with the case's mount namespace.
            subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", "buffers"], check=True)
            usage_records = {"usage_records": {"output_directory": "usage", "buffer_directory": "buffers"}}
        return usage_records | {
            "name": "bench",
            "model": "bench",
            "min_ready_replicas": case.count_replicas() // -(-case.worker_count // 4),
            "max_replicas": 5000,
            "replica": {
                "load_time_s": 1,
                "rated_streams": case.rated_streams,
                "tokens_per_s": 30,
                "first_token_s": 0.1,
                "prefill_tokens_per_s": 1e9,
            },
            "regions": {"local": {**region, "spot_price": 1, "on_demand_price": 3}},
            "security": security,
            "control_store": {"kind": "sqlite", "database_file": f"{directory}/control.db"},
            "ledger": {"shards": [{"store": ledger_store, "servers": {"ledger": ledger_server}}]},
            "controllers": {"absent": {"address": "127.0.0.1:8004", "admin_address": "127.0.0.1:8005"}},
            "routers": {
                "router": {
                    "region": "local",
                    "address": f"127.0.0.1:{PROXY_PORT}",
                    "admin_address": f"127.0.0.1:{ADMIN_PORT}",
                    "worker_count": case.worker_count,
                    "max_flush_interval_s": case.flush_interval_s,
                    "tls": self._certificate if case.has_client_tls else None,
                }
            },
        }
