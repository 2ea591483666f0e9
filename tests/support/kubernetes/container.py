"""Runs a Pod's first container under bubblewrap, with this checkout in place of the image.

The container has its own process IDs, a read-only root, and its volumes at their paths. It shares the host's
network, on which each Pod has a loopback address of its own.
"""

import base64
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil

ENTRYPOINT = ["spotmesh"]
"""As in the Dockerfile."""
SYSTEM_DIRECTORIES = ("/usr", "/bin", "/lib", "/lib64", "/etc/ld.so.cache", "/etc/passwd")
REPOSITORY_DIRECTORY = Path(__file__).parents[3]


class Container:
    def __init__(self, control_plane, pod, ip_address, node_directory):
        self.ip_address = ip_address
        self.log_file = node_directory / f"{pod['metadata']['name']}.log"
        self._control_plane = control_plane
        self._pod = pod
        self._node_directory = node_directory
        self._namespace = pod["metadata"]["namespace"]
        spec = pod["spec"]["containers"][0]
        host, _, port = control_plane.address.rpartition(":")
        self._environment = {
            "PATH": f"{Path(sys.executable).parent}:{Path(shutil.which('etcd')).parent}:/usr/bin:/bin",
            "KUBERNETES_SERVICE_HOST": host,
            "KUBERNETES_SERVICE_PORT": port,
        }
        for variable in spec.get("env", []):
            field = variable.get("valueFrom", {}).get("fieldRef")
            self._environment[variable["name"]] = self._read_field(field) if field else variable["value"]
        volumes = {volume["name"]: self._create_volume(volume) for volume in pod["spec"].get("volumes", [])}
        self._mounts = {item["mountPath"]: volumes[item["name"]] for item in spec.get("volumeMounts", [])}
        self._command = [
            re.sub(r"\$\((\w+)\)", lambda match: self._environment[match[1]], word)
            for word in spec.get("command", ENTRYPOINT) + spec.get("args", [])
        ]
        self.start()

    def start(self):
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                self._wrap_command(self._command), env=self._environment, stdout=log, stderr=log
            )

    def run_command(self, *command):
        """As `kubectl exec`."""
        return subprocess.run(
            self._wrap_command(command), env=self._environment, capture_output=True, text=True
        )

    def send_signal(self, signal_number):
        with contextlib.suppress(psutil.NoSuchProcess):
            for child in psutil.Process(self.process.pid).children() if self.process.poll() is None else ():
                child.send_signal(signal_number)

    def kill(self):
        self.send_signal(signal.SIGKILL)
        self.process.kill()
        self.process.wait()

    def _wrap_command(self, command):
        image_paths = (
            *SYSTEM_DIRECTORIES,
            sys.base_prefix,
            sys.prefix,
            REPOSITORY_DIRECTORY,
            shutil.which("etcd"),
        )
        arguments = [
            "bwrap",
            "--die-with-parent",
            "--unshare-pid",
            "--as-pid-1",
            "--proc",
            "/proc",
            "--dev",
            "/dev",
        ]
        # Volumes come first, because the checkout may be under one's path, such as /tmp.
        for mount_path, directory in self._mounts.items():
            arguments += ["--bind", directory, mount_path]
        for path in image_paths:
            arguments += ["--ro-bind-try", path, path]
        for name in ("hosts", "nsswitch.conf"):
            arguments += ["--ro-bind", self._node_directory / name, f"/etc/{name}"]
        return list(map(os.fspath, [*arguments, "--remount-ro", "/", "--chdir", "/", *command]))

    def _read_field(self, reference):
        section, name = reference["fieldPath"].split(".")
        return self.ip_address if name == "podIP" else self._pod[section][name]

    def _create_volume(self, volume):
        claim_name = volume.get("persistentVolumeClaim", {}).get("claimName")
        directory = self._node_directory / (claim_name or f"{self._pod['metadata']['uid']}-{volume['name']}")
        directory.mkdir(exist_ok=True)
        for source in volume.get("projected", {}).get("sources", []):
            for name, content in self._read_source(source).items():
                (directory / name).write_text(content)
        return directory

    def _read_source(self, source):
        [(kind, reference)] = source.items()
        if kind == "serviceAccountToken":
            account = self._pod["spec"]["serviceAccountName"]
            return {reference["path"]: self._control_plane.create_token(self._namespace, account)}
        if kind == "downwardAPI":
            return {item["path"]: self._read_field(item["fieldRef"]) for item in reference["items"]}
        path = f"/api/v1/namespaces/{self._namespace}/{kind.lower()}s/{reference['name']}"
        data = self._control_plane.call_api("GET", path)["data"]
        if kind == "secret":
            data = {name: base64.b64decode(value).decode() for name, value in data.items()}
        return (
            {item["path"]: data[item["key"]] for item in reference["items"]} if "items" in reference else data
        )
