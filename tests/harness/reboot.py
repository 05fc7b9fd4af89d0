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
    """Like a release before 1.3.0, the process keeps no witness and waits for no proof."""
    config_path = cluster.get_node_directory(node_id) / "node.toml"
    config = config_path.read_text()
    config_path.write_text(f'cold_start_quorum = "majority"\n{config}')
    # A directory that cannot be created disables the witness.
    directory = config_path / "witnesses"
    cluster.run_dev("start", node_id, env={**os.environ, "VRLOG_WITNESS_DIRECTORY": str(directory)})
    config_path.write_text(config)
