"""etcd, the API server, the scheduler and the controller manager: see scripts/fetch-kubernetes.sh."""

import contextlib
import json
import secrets
import ssl
import subprocess
import urllib.error
import urllib.parse
import urllib.request

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.launcher import bind_command_to_parent
from tests.support.cluster import wait_until
from tests.support.etcd import reserve_address

CONTROLLERS = (
    "disruption,garbagecollector,persistentvolume-binder,resourcequota,root-ca-cert-publisher,"
    "serviceaccount,statefulset"
)
START_TIMEOUT_S = 180


class ControlPlane:
    def __init__(self, directory):
        self.directory = directory
        self.address = reserve_address()
        self.kubeconfig_file = directory / "kubeconfig"
        authority = create_authority(directory)
        self.ca_file = authority.ca_file
        self.tls_context = ssl.create_default_context(cafile=self.ca_file)
        self._certificate = authority.issue_server_certificate("server", ["127.0.0.1"])
        self._admin_token = secrets.token_hex(16)
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context)
        )
        self._processes = []

    def call_api(self, method, path, body=None, **query):
        """Return the reply as an administrator, or raise urllib.error.HTTPError."""
        headers = {
            "Authorization": f"Bearer {self._admin_token}",
            "Content-Type": "application/merge-patch+json" if method == "PATCH" else "application/json",
        }
        url = f"https://{self.address}{path}?{urllib.parse.urlencode(query)}"
        data = None if body is None else json.dumps(body).encode()
        with self._opener.open(
            urllib.request.Request(url, data, headers, method=method), timeout=60
        ) as reply:
            return json.load(reply) if "json" in reply.headers["Content-Type"] else reply.read()

    def create_namespace(self, name):
        self.call_api("POST", "/api/v1/namespaces", {"metadata": {"name": name}})
        self._wait_for_path(f"/api/v1/namespaces/{name}/serviceaccounts/default")

    def list_pods(self, namespace, **query):
        return self.call_api("GET", f"/api/v1/namespaces/{namespace}/pods", **query)["items"]

    def evict_pod(self, pod):
        name, namespace = pod["metadata"]["name"], pod["metadata"]["namespace"]
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        self.call_api("POST", f"/api/v1/namespaces/{namespace}/pods/{name}/eviction", eviction)

    def create_token(self, namespace, account):
        path = f"/api/v1/namespaces/{namespace}/serviceaccounts/{account}/token"
        return self.call_api("POST", path, {"spec": {}})["status"]["token"]

    def write_kubeconfig(self, path, user, url=None):
        cluster = {"server": url or f"https://{self.address}", "certificate-authority": self.ca_file}
        kubeconfig = {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "test",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": user}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        }
        path.write_text(json.dumps(kubeconfig))

    def start(self):
        signing_key = ec.generate_private_key(ec.SECP256R1()).private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.TraditionalOpenSSL,
            serialization.NoEncryption(),
        )
        (self.directory / "signing.key").write_bytes(signing_key)
        (self.directory / "tokens.csv").write_text(f"{self._admin_token},admin,admin,system:masters\n")
        self.write_kubeconfig(self.kubeconfig_file, {"token": self._admin_token})
        client_url, peer_url = f"http://{reserve_address()}", f"http://{reserve_address()}"
        self._start_process(
            "etcd",
            "--data-dir=etcd",
            "--unsafe-no-fsync",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        )
        self._start_process(
            "kube-apiserver",
            f"--etcd-servers={client_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={self.address.rpartition(':')[2]}",
            f"--tls-cert-file={self._certificate.certificate_file}",
            f"--tls-private-key-file={self._certificate.key_file}",
            "--token-auth-file=tokens.csv",
            "--authorization-mode=RBAC",
            f"--service-account-issuer=https://{self.address}",
            "--service-account-key-file=signing.key",
            "--service-account-signing-key-file=signing.key",
            "--service-cluster-ip-range=10.0.0.0/24",
        )
        self._wait_for_path("/readyz")
        options = ("--kubeconfig=kubeconfig", "--secure-port=0", "--leader-elect=false")
        self._start_process("kube-scheduler", *options)
        self._start_process(
            "kube-controller-manager",
            *options,
            f"--controllers={CONTROLLERS}",
            f"--root-ca-file={self.ca_file}",
        )
        self._wait_for_path("/api/v1/namespaces/default/serviceaccounts/default")

    def close(self):
        for process in reversed(self._processes):
            process.kill()
            process.wait()

    def _wait_for_path(self, path):
        def is_served():
            assert all(item.poll() is None for item in self._processes), f"see the logs in {self.directory}"
            with contextlib.suppress(OSError):
                return self.call_api("GET", path)

        wait_until(is_served, path, START_TIMEOUT_S)

    def _start_process(self, *command):
        with (self.directory / f"{command[0]}.log").open("wb") as log_file:
            self._processes.append(
                subprocess.Popen(
                    bind_command_to_parent(list(command)),
                    cwd=self.directory,
                    stdout=log_file,
                    stderr=log_file,
                )
            )


@contextlib.contextmanager
def run_control_plane(directory):
    with contextlib.closing(ControlPlane(directory)) as control_plane:
        control_plane.start()
        yield control_plane
