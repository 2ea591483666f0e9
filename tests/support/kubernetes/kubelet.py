"""Stands in for the kubelets of all nodes, and for the cluster's DNS."""

import contextlib
import ipaddress
import random
import signal
import ssl
import threading
import time
import urllib.error
import urllib.request

from tests.support.kubernetes.container import Container

SYNC_INTERVAL_S = 0.2
HOSTS_FILE_BYTES = 4096
ZONE_LABEL = "topology.kubernetes.io/zone"


class Kubelet:
    def __init__(self, control_plane, directory):
        self.containers = {}
        """By Pod UID."""
        self._control_plane = control_plane
        self._directory = directory
        # Concurrent tests bind the same ports, so each has its own range of loopback addresses.
        self._last_address = ipaddress.ip_address("127.1.0.0") + (
            random.SystemRandom().randrange(60_000) << 8
        )
        self._addresses_by_name = {"localhost": "127.0.0.1"}
        self._kill_deadlines = {}
        self._is_stopped = threading.Event()
        # Kubelets do not verify the certificate of a probe.
        handler = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        self._probe_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)
        (directory / "nsswitch.conf").write_text("hosts: files\n")
        (directory / "hosts").touch()
        self._write_hosts()

    def add_node(self, name, labels, gpu_count=0, taints=None):
        resources = {"cpu": "256", "memory": "1Ti", "pods": "250", "nvidia.com/gpu": str(gpu_count)}
        node = {
            "metadata": {"name": name, "labels": {"kubernetes.io/hostname": name, **labels}},
            "status": {"capacity": resources, "conditions": [{"type": "Ready", "status": "True"}]},
        }
        self._control_plane.call_api("POST", "/api/v1/nodes", node)
        # Admission adds a not-ready taint, and no node lifecycle controller runs to remove it.
        self._control_plane.call_api("PATCH", f"/api/v1/nodes/{name}", {"spec": {"taints": taints}})

    def get_container(self, pod):
        return self.containers[pod["metadata"]["uid"]]

    def run(self):
        try:
            while not self._is_stopped.wait(SYNC_INTERVAL_S):
                pods = self._control_plane.call_api("GET", "/api/v1/pods", fieldSelector="spec.nodeName!=")
                for pod in pods["items"]:
                    # A conflict or a missing volume source is retried.
                    with contextlib.suppress(urllib.error.HTTPError):
                        self._sync_pod(pod)
        finally:
            for container in self.containers.values():
                container.kill()

    def stop(self):
        self._is_stopped.set()

    def _sync_pod(self, pod):
        metadata = pod["metadata"]
        uid, is_deleted = metadata["uid"], "deletionTimestamp" in metadata
        path = f"/api/v1/namespaces/{metadata['namespace']}/pods/{metadata['name']}"
        if uid not in self.containers and not is_deleted:
            self._start_container(pod)
        container = self.containers.get(uid)
        exit_code = container.process.poll() if container else 0
        if is_deleted and exit_code is not None:
            self._control_plane.call_api(
                "DELETE", path, {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}}
            )
        elif is_deleted:
            if uid not in self._kill_deadlines:
                container.send_signal(signal.SIGTERM)
            deadline = time.monotonic() + metadata["deletionGracePeriodSeconds"]
            self._kill_deadlines[uid] = min(deadline, self._kill_deadlines.get(uid, deadline))
            if time.monotonic() >= self._kill_deadlines[uid]:
                container.kill()
        else:
            status = self._build_status(pod, container, exit_code)
            if any(pod["status"].get(key) != status[key] for key in ("phase", "message")):
                self._control_plane.call_api(
                    "PATCH", f"{path}/status", {"metadata": {"uid": uid}, "status": status}
                )
            if exit_code is not None and pod["spec"]["restartPolicy"] == "Always":
                container.start()

    def _start_container(self, pod):
        self._last_address += 1
        spec, address = pod["spec"], str(self._last_address)
        if "subdomain" in spec:
            name = f"{spec['hostname']}.{spec['subdomain']}.{pod['metadata']['namespace']}.svc.cluster.local"
            self._addresses_by_name[name] = address
            self._write_hosts()
        self.containers[pod["metadata"]["uid"]] = Container(
            self._control_plane, pod, address, self._directory
        )

    def _write_hosts(self):
        """Containers have this inode mounted, so it is overwritten in place."""
        text = "".join(f"{address} {name}\n" for name, address in self._addresses_by_name.items())
        with (self._directory / "hosts").open("r+") as file:
            file.write(text.ljust(HOSTS_FILE_BYTES, "\n"))

    def _build_status(self, pod, container, exit_code):
        spec = pod["spec"]["containers"][0]
        is_ready = exit_code is None and self._probe_container(spec, container)
        state, phase = {"running": {}}, "Running"
        if exit_code is not None and pod["spec"]["restartPolicy"] == "Never":
            has_logs = exit_code and spec["terminationMessagePolicy"] == "FallbackToLogsOnError"
            message = container.log_file.read_text()[-2048:] if has_logs else ""
            state = {"terminated": {"exitCode": exit_code, "message": message}}
            phase = "Failed" if exit_code else "Succeeded"
        container_status = {"name": spec["name"], "image": spec["image"], "ready": is_ready, "state": state}
        return {
            "phase": phase,
            "message": "ready" if is_ready else "not ready",
            "podIP": container.ip_address,
            "conditions": [{"type": "Ready", "status": str(is_ready)}],
            "containerStatuses": [container_status],
        }

    def _probe_container(self, spec, container):
        if "readinessProbe" not in spec:
            return True
        probe = spec["readinessProbe"]["httpGet"]
        port = next(item["containerPort"] for item in spec["ports"] if item["name"] == probe["port"])
        url = f"{probe['scheme'].lower()}://{container.ip_address}:{port}{probe['path']}"
        try:
            with self._probe_opener.open(url, timeout=1):
                return True
        except OSError:
            return False


@contextlib.contextmanager
def run_kubelet(control_plane, directory):
    kubelet = Kubelet(control_plane, directory)
    thread = threading.Thread(target=kubelet.run, daemon=True)
    thread.start()
    try:
        yield kubelet
    finally:
        kubelet.stop()
        thread.join()
