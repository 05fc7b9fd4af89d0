"""Runs `vrlog node upgrade` on the nodes of a local cluster."""

import subprocess
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import VRLOG, CommandResult, run_command


def make_upgrade_command(cluster: Cluster, node_id: int, binary: Path) -> list[str]:
    config = cluster.get_node_directory(node_id) / "node.toml"
    return [str(VRLOG), "node", "upgrade", "--config", str(config), "--binary", str(binary)]


def upgrade_node(cluster: Cluster, node_id: int, binary: Path, *arguments: object,
                 **options: Any) -> CommandResult:
    return run_command(*make_upgrade_command(cluster, node_id, binary), *arguments, **options)


def start_upgrade(cluster: Cluster, node_id: int, binary: Path,
                  *arguments: str) -> "subprocess.Popen[str]":
    """The command ends by itself when the node's processes are killed."""
    return subprocess.Popen([*make_upgrade_command(cluster, node_id, binary), *arguments],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def get_linked_binary(cluster: Cluster, node_id: int) -> Path:
    return (cluster.get_node_directory(node_id) / "vrlog").readlink()
