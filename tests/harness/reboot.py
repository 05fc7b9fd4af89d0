"""What a reboot does to a node besides ending its process."""

import contextlib
import os
from pathlib import Path

from harness.cluster import Cluster

WITNESS_DIRECTORY = Path(os.environ.get("VRLOG_WITNESS_DIRECTORY",
                                        f"/dev/shm/vrlog-{os.geteuid()}"))


def list_witness_files(data_directory: Path) -> list[Path]:
    paths = []
    for path in WITNESS_DIRECTORY.glob("*.region"):
        # The nodes of other tests delete orphaned files.
        with contextlib.suppress(FileNotFoundError):
            if path.read_bytes().split(b"\0", 2)[1:2] == [bytes(data_directory.resolve())]:
                paths.append(path)
    return paths


def clear_machine_memory(cluster: Cluster, node_ids: list[int]) -> None:
    """Deletes the witnesses of stopped nodes."""
    for node_id in node_ids:
        for path in list_witness_files(cluster.get_data_directory(node_id)):
            path.unlink()


def start_without_witness(cluster: Cluster, node_id: int) -> None:
    """Like a release before 1.3.0, the process neither reads nor updates the node's witnesses."""
    directory = cluster.get_node_directory(node_id) / "other-witnesses"
    cluster.run_dev("start", node_id, env={**os.environ, "VRLOG_WITNESS_DIRECTORY": str(directory)})
