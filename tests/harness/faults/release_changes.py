"""Random upgrades, rollbacks, finalizes and reverts, each overlapped by faults."""

import json
import random
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Any

from harness.commands import VRLOG, CommandResult, run_command, wait_until
from harness.faults.cluster import FaultCluster
from harness.faults.record_deletions import RecordDeleter
from harness.fleet_roll import get_release_path, get_roll, list_nodes_on

BLOCKER_PATTERN = re.compile(r"/(\d+) uses DeleteRecords inside a batch.* offset=(\d+)")


@cache
def describe_build(binary: Path) -> Any:
    return json.loads(run_command(binary, "version", "--json").stdout)


def list_formats(binary: Path) -> range:
    build = describe_build(binary)
    return range(build["min_format_version"], build["max_format_version"] + 1)


def set_format(cluster: FaultCluster, command: str, format_version: int, topics: list[str],
               expected_status: int | None = 0) -> CommandResult:
    """Runs finalize or revert. While DeleteRecords blocks it, it takes the refusal's next step."""
    def try_command() -> CommandResult | None:
        result = cluster.run_admin(
            "upgrade", command, "--format-version", format_version, "--timeout=2m",
            *(f"--topic={topic}" for topic in topics), expected_status=None)
        if blocker := BLOCKER_PATTERN.search(result.stderr):
            deleter.delete_below(int(blocker[1]), int(blocker[2]))
        return None if blocker or "DeleteRecords request" in result.stderr else result

    deleter = RecordDeleter(cluster, seed=0)
    result = wait_until(try_command, "a revert that DeleteRecords does not block", 120)
    assert result and expected_status in (None, result.returncode), result
    return result


class ReleaseChanger:
    """Moves the cluster back and forth between two consecutive formats.

    The pair advances during the run, because retained records can forbid a revert of two formats.
    """

    def __init__(self, cluster: FaultCluster, node_ids: list[int], binaries: list[Path], seed: int,
                 log_step: Callable[..., None], inject_faults: Callable[[list[int]], None]) -> None:
        """Only node_ids are rolled. inject_faults takes the nodes that it must not disturb."""
        self.cluster = cluster
        self.node_ids = node_ids
        self.binaries = binaries
        self.generator = random.Random(f"{seed}:releases")
        self.log_step = log_step
        self.inject_faults = inject_faults
        self.first_format = cluster.get_format_floor()
        self.last_format = max(list_formats(binary)[-1] for binary in binaries)

    def list_binaries(self, format_version: int) -> list[Path]:
        return [binary for binary in self.binaries if format_version in list_formats(binary)]

    def change_format(self, progress: float) -> None:
        """Runs one finalize or revert. progress is the completed fraction of the run, below 1."""
        low_format = self.first_format + int(progress * (self.last_format - self.first_format))
        status = self.cluster.query_admin("upgrade", "status")
        if status["format_level"] < low_format:
            self.finalize_format(low_format, [])
        elif status["format_floor"] == low_format:
            self.finalize_format(low_format + 1, self.generator.choice([[], [], ["expiring"]]))
        elif status["format_level"] == low_format and self.generator.random() < 0.5:
            self.finalize_format(low_format + 1, [])
        else:
            self.expect_refused_rollback(low_format + 1)
            self.run_format_command("revert", low_format, [])
            oldest_binary = min(self.list_binaries(low_format),
                                key=lambda binary: list_formats(binary)[-1])
            self.roll_during_faults("rollback", self.generator.sample(self.node_ids, 3),
                                    oldest_binary)

    def finalize_format(self, format_version: int, topics: list[str]) -> None:
        if outdated_ids := [
                node_id for node_id in self.node_ids
                if format_version not in list_formats(self.cluster.get_running_binary(node_id))]:
            self.log_step("refused_finalize", format_version, outdated_ids)
            self.cluster.run_admin("upgrade", "finalize", "--format-version", format_version,
                                   expected_status=1)
            self.roll_during_faults("upgrade", outdated_ids,
                                    self.generator.choice(self.list_binaries(format_version)))
        self.run_format_command("finalize", format_version, topics)

    def expect_refused_rollback(self, format_version: int) -> None:
        binary = self.generator.choice(
            [binary for binary in self.binaries if format_version not in list_formats(binary)])
        node_id = self.generator.choice(self.node_ids)
        self.log_step("refused_rollback", node_id, binary)
        pid = self.cluster.get_pid(node_id)
        self.cluster.run_dev("roll", "--binary", binary, node_id, expected_status=1)
        assert self.cluster.get_pid(node_id) == pid

    def run_format_command(self, command: str, format_version: int, topics: list[str]) -> None:
        self.log_step(command, format_version, *topics)
        self.run_during_faults([], partial(set_format, self.cluster, command, format_version,
                                           topics))
        for node_id in self.cluster.node_ids:
            for replica in self.cluster.call_node(node_id, "node.status")["replicas"]:
                if not topics or replica["topic"] in topics:
                    assert replica["format_version"] == format_version, f"{node_id=} {replica=}"

    def roll_during_faults(self, name: str, node_ids: list[int], binary: Path) -> None:
        def roll_nodes(expected_status: int | None) -> CommandResult:
            # A node that a fault keeps from catching up blocks its build.
            result = self.cluster.run_admin("upgrade", "resume", expected_status=expected_status)
            if pending_ids := [node_id for node_id in node_ids
                               if self.cluster.get_running_binary(node_id) != binary]:
                result = self.cluster.run_dev("roll", "--binary", binary, *pending_ids,
                                              expected_status=expected_status)
            return result

        self.log_step(name, node_ids, binary)
        self.run_during_faults(node_ids, roll_nodes)

    def roll_fleet(self, other_build: Path) -> None:
        """Rolls three nodes to other_build, and back to VRLOG with `upgrade start`."""
        def is_complete() -> bool:
            roll = get_roll(self.cluster)
            if roll["state"] == "paused":
                self.log_step("paused_fleet_roll", roll["waiting_for"])
                self.cluster.run_admin("upgrade", "resume", "--skip-comparison")
            assert roll["is_active"] or roll["state"] == "complete", roll
            return not roll["is_active"]

        release_path = get_release_path(self.cluster, "current")
        if not release_path.exists():
            release_path.symlink_to(VRLOG)
        self.cluster.run_dev("roll", "--binary", other_build,
                             *self.generator.sample(self.node_ids, 3))
        outdated_ids = list_nodes_on(self.cluster, other_build)
        self.log_step("fleet_roll", outdated_ids)
        self.cluster.run_admin("upgrade", "start", "--release=current", "--soak=1s")
        self.inject_faults(outdated_ids)
        wait_until(is_complete, "the end of the fleet roll", 600)
        self.cluster.wait_until_recovered()
        assert list_nodes_on(self.cluster, VRLOG) == self.cluster.node_ids

    def run_during_faults(self, undisturbed_ids: list[int],
                          run_step: Callable[[int | None], CommandResult]) -> None:
        """The attempt that overlaps the faults may fail. Its repetition after recovery may not."""
        with ThreadPoolExecutor(1) as executor:
            attempt = executor.submit(run_step, None)
            self.inject_faults(undisturbed_ids)
            if attempt.result().returncode != 0:
                self.log_step("interrupted_command", attempt.result().stderr.strip())
        self.cluster.wait_until_recovered()
        run_step(0)
        self.cluster.wait_until_recovered()
