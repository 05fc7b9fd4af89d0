"""Runs the manifests of the Helm chart in namespaces, as far as the tests need a kubelet.

A container has its own PID, mount, UTS and network namespaces, and a read-only root directory with
the machine's /usr, the binary under test and its volumes.
"""

import contextlib
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import yaml

from harness.admin_http import send_request
from harness.commands import SOURCE_DIRECTORY, VRLOG, run_command, wait_until
from harness.faults.namespace_cluster import enter_bridge_network
from harness.faults.pod_cluster import PodCluster

HELM = SOURCE_DIRECTORY / "build/helm/helm"
CHART = SOURCE_DIRECTORY / "packaging/helm/vrlog"
RELEASE = "log"
NAMESPACE = "freight"
SEARCH_PATH = "/opt/bin:/usr/sbin:/usr/bin"

Manifest = dict[str, Any]


def render_chart(*values: str) -> dict[tuple[str, str], Manifest]:
    """Returns the manifests by kind and name. values are arguments of --set."""
    output = run_command(HELM, "template", RELEASE, CHART, "--namespace", NAMESPACE,
                         *(f"--set={value}" for value in values)).stdout
    return {(manifest["kind"], manifest["metadata"]["name"]): manifest
            for manifest in yaml.safe_load_all(output)}


def expand_variables(text: str, environment: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], text)


class ChartCluster(PodCluster):
    def __init__(self, directory: Path, manifests: dict[tuple[str, str], Manifest]) -> None:
        super().__init__(directory, VRLOG, rack_count=3)
        self.manifests = manifests
        self.stateful_set = manifests["StatefulSet", RELEASE]["spec"]
        self.pod = self.stateful_set["template"]["spec"]
        [self.container] = self.pod["containers"]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        # Stands for the tmpfs of the machines.
        self.host_directory = directory / "host"
        self.host_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "tmpfs", self.host_directory)
        for index in range(self.stateful_set["replicas"]):
            node_id = self.stateful_set["ordinals"]["start"] + index
            self.get_data_directory(node_id).mkdir(parents=True)
            self.apply_group(self.get_data_directory(node_id), 0o2775)

    def get_host(self, node_id: int) -> str:
        return f"{RELEASE}-{node_id}.{self.stateful_set['serviceName']}.{NAMESPACE}.svc"

    def get_kafka_port(self, node_id: int) -> int:
        return self.get_port("kafka")

    def get_port(self, name: str) -> int:
        return next(int(port["containerPort"]) for port in self.container["ports"]
                    if port["name"] == name)

    def apply_group(self, path: Path, mode: int) -> None:
        os.chown(path, 0, self.pod["securityContext"]["fsGroup"])
        path.chmod(mode)

    def make_environment(self, container: Manifest, node_id: int) -> dict[str, str]:
        fields = {"metadata.name": f"{RELEASE}-{node_id}",
                  "metadata.labels['apps.kubernetes.io/pod-index']": str(node_id),
                  "metadata.labels['topology.kubernetes.io/zone']": f"zone-{node_id % 3}"}
        environment = {"PATH": SEARCH_PATH}
        for item in container["env"]:
            environment[item["name"]] = (
                expand_variables(item["value"], environment) if "value" in item
                else fields[item["valueFrom"]["fieldRef"]["fieldPath"]])
        return environment

    def prepare_volume(self, pod: Manifest, name: str, node_id: int) -> Path:
        """Returns the directory that holds the volume."""
        if any(claim["metadata"]["name"] == name
               for claim in self.stateful_set["volumeClaimTemplates"]):
            return self.get_data_directory(node_id)
        [volume] = [volume for volume in pod["volumes"] if volume["name"] == name]
        if "hostPath" in volume:
            return self.host_directory / str(volume["hostPath"]["path"]).lstrip("/")
        # Pods start concurrently, so each has its own copy.
        directory = self.directory / f"volume-{node_id}-{name}"
        if directory.exists():
            return directory
        directory.mkdir()
        if "configMap" in volume:
            config_map = self.manifests["ConfigMap", volume["configMap"]["name"]]
            for key, text in config_map["data"].items():
                (directory / key).write_text(text)
        else:
            for path in set(self.tls_directory.iterdir()) - {self.tls_directory / "ca.key"}:
                self.apply_group(Path(shutil.copy(path, directory)),
                                 volume["secret"]["defaultMode"])
        return directory

    def make_command(self, pod: Manifest, container: Manifest, node_id: int) -> list[str]:
        environment = self.make_environment(container, node_id)
        root = self.directory / f"root-{node_id}-{container['name']}"
        mounts = [("/usr", "usr", "ro"), ("/dev", "dev", "rw"), ("/sys", "sys", "ro")]
        for mount in container["volumeMounts"] or []:
            source = self.prepare_volume(pod, mount["name"], node_id) / expand_variables(
                mount.get("subPathExpr", ""), environment)
            source.mkdir(parents=True, exist_ok=True)
            mounts.append((str(source), mount["mountPath"].lstrip("/"),
                           "ro" if mount.get("readOnly") else "rw"))
        security = pod["securityContext"] | container["securityContext"]
        lines = [
            f"mkdir -p {root}; mount -t tmpfs -o mode=755 tmpfs {root}; cd {root}",
            "mkdir -p etc opt/bin proc; touch etc/hosts opt/bin/vrlog",
            "ln -s usr/bin usr/lib usr/lib64 usr/sbin .; mount -t proc proc proc",
            f"mount --bind {self.hosts_path} etc/hosts; mount --bind {self.binary} opt/bin/vrlog",
            *(f"mkdir -p {target}; mount --bind -o {mode} {source} {target}"
              for source, target, mode in mounts),
            f"mount -o remount,ro .; hostname {RELEASE}-{node_id}",
            shlex.join(["exec", "chroot", "--groups=",
                        f"--userspec={security['runAsUser']}:{security['runAsGroup']}", ".",
                        *(expand_variables(word, environment) for word in container["command"])])]
        return ["env", "-i", *(f"{name}={value}" for name, value in environment.items()),
                "unshare", "--pid", "--mount", "--uts", "--fork", "sh", "-ec", "\n".join(lines)]

    def start_node(self, node_id: int) -> None:
        if node_id not in self.namespace_files:
            self.create_namespace(node_id)
        with (self.enter_node(node_id),
              (self.get_node_directory(node_id) / "node.log").open("a") as log):
            for container in self.pod.get("initContainers", []):
                run_command(*self.make_command(self.pod, container, node_id))
            process = self.processes[node_id] = subprocess.Popen(
                self.make_command(self.pod, self.container, node_id), stdout=log, stderr=log)
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
        (self.get_node_directory(node_id) / "pid").write_text(
            wait_until(children.read_text, "process 1 of the container"))

    def start_job(self) -> "subprocess.Popen[str]":
        [pod] = [manifest["spec"]["template"]["spec"]
                 for (kind, _), manifest in self.manifests.items() if kind == "Job"]
        return subprocess.Popen(self.make_command(pod, pod["containers"][0], 0), text=True,
                                stdout=subprocess.PIPE)

    def start_pre_stop_hook(self, node_id: int) -> "subprocess.Popen[bytes]":
        security = self.pod["securityContext"]
        return subprocess.Popen(
            ["nsenter", f"--target={self.get_pid(node_id)}", "--mount", "--net", "--pid", "--root",
             f"--setuid={security['runAsUser']}", f"--setgid={security['runAsGroup']}",
             *self.container["lifecycle"]["preStop"]["exec"]["command"]],
            env=self.make_environment(self.container, node_id))

    def stop_pod(self, node_id: int, signal_number: int) -> int:
        """Returns the exit status of the container."""
        process = self.processes.pop(node_id)
        if process.poll() is None:
            os.kill(self.get_pid(node_id), signal_number)
        exit_status = process.wait(120)
        self.delete_pod(node_id)
        return exit_status

    def passes_container_probe(self, node_id: int, name: str) -> bool:
        """Like the kubelet, it uses the pod's IP address and no certificate."""
        probe = self.container[name]["httpGet"]
        context = None
        if probe["scheme"] == "HTTPS":
            context = ssl.create_default_context(cafile=self.tls_directory / "ca.crt")
            context.check_hostname = False
        with contextlib.suppress(OSError):
            return send_request(f"{self.get_ip_address(node_id)}:{self.get_port(probe['port'])}",
                                "GET", probe["path"], context)[0] == 200
        return False

    def destroy_pods(self) -> None:
        for node_id in list(self.processes):
            self.stop_pod(node_id, signal.SIGKILL)
        for node_id in self.node_ids:
            shutil.rmtree(self.get_data_directory(node_id))
            print(f"==> node {node_id} <==", *self.read_log(node_id).splitlines()[-15:], sep="\n")
        run_command("umount", self.host_directory)
        self.close_namespaces()


@contextlib.contextmanager
def install_chart(directory: Path, *values: str) -> Iterator[ChartCluster]:
    """It creates the Secret that the values name, and starts no pod."""
    manifests = render_chart(*values)
    with enter_bridge_network():
        cluster = ChartCluster(directory, manifests)
        try:
            if any("secret" in volume for volume in cluster.pod["volumes"]):
                for arguments in (["ca"], ["admin"], *(
                        ["node", node_id, "--host", cluster.get_host(node_id)]
                        for node_id in cluster.node_ids)):
                    run_command(VRLOG, "cert", *arguments, "--dir", cluster.tls_directory)
            yield cluster
        finally:
            cluster.destroy_pods()
