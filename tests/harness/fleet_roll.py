"""Installs releases for `vrlog upgrade start`, and follows its roll."""

import shutil
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import BUILD_DIRECTORY, VRLOG, copy_as_new_build, wait_until


def get_release_path(cluster: Cluster, name: str) -> Path:
    path = cluster.directory / "releases" / name / "vrlog"
    path.parent.mkdir(exist_ok=True)
    return path


def install_release(cluster: Cluster, name: str) -> Path:
    """Installs this build under a new build ID."""
    return copy_as_new_build(VRLOG, get_release_path(cluster, name))


def install_defective_release(cluster: Cluster, defect: str) -> Path:
    """tests/defective_build/ has the defects."""
    return Path(shutil.copy(BUILD_DIRECTORY / "vrlog-defective", get_release_path(cluster, defect)))


def get_roll(cluster: Cluster) -> Any:
    return cluster.query_admin("upgrade", "status")["roll"]


def wait_for_roll(cluster: Cluster, **expected: object) -> Any:
    """Returns the first status of the roll that has the expected values."""
    rolls = [None]

    def get_matching_roll() -> Any:
        rolls[0] = roll = get_roll(cluster)
        return roll if expected.items() <= roll.items() else None

    try:
        return wait_until(get_matching_roll, f"a roll with {expected}", 120)
    except AssertionError as error:
        error.add_note(f"roll={rolls[0]}")
        raise


def list_nodes_on(cluster: Cluster, binary: Path) -> list[int]:
    return [node_id for node_id in cluster.node_ids
            if cluster.get_running_binary(node_id) == binary.resolve()]
