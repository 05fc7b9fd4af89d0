"""Seeded sequences of an operator's steps and of faults. VRLOG_PLAN_SEEDS=FIRST-LAST runs more."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import VRLOG
from harness.releases.release_binaries import (PREVIOUS_FORMAT, PREVIOUS_RELEASE, get_newest_format,
                                               list_formats)
from harness.releases.release_cluster import PARTITION_COUNT

FIRST_SEED, LAST_SEED = map(int, os.environ.get("VRLOG_PLAN_SEEDS", "1-6").split("-"))
STEP_COUNT = 8
NODE_IDS = [1, 2, 3, 4]
# By the first format version that writes them. The one before it also reads them.
SEGMENT_LAYOUTS = {3: "compact segments", 6: "compressed segments"}
BUILDS = [{"version": version, "binary": binary, "min_format_version": 1,
           "max_format_version": max_format_version}
          for version, binary, max_format_version in (
              ("previous", PREVIOUS_RELEASE, PREVIOUS_FORMAT),
              ("checkout", VRLOG, get_newest_format()))]


class Plan:
    """Tracks the releases and the format version, and so knows which steps must be refused."""

    def __init__(self, seed, start_release):
        self.random = random.Random(seed)
        release = BUILDS[0]
        self.releases = dict.fromkeys(NODE_IDS, release)
        self.version = self.random.choice([1, 2, PREVIOUS_FORMAT, PREVIOUS_FORMAT])
        self.written_layouts = set()
        self.cluster = start_release(
            release["binary"], len(NODE_IDS), load_flags={"rate": 200}, format_version=self.version,
            shard_count=self.random.choice([1, 2]),
            entry_cache_size=self.random.choice(["64KiB", "2MiB"]),
            checkpoint_interval=self.random.choice(["1s", "60s"]))
        self.record_written_layout()

    def record_written_layout(self):
        self.cluster.wait_for_appends(20)
        self.written_layouts.add(
            max((key for key in SEGMENT_LAYOUTS if key <= self.version), default=1))

    def run_step(self):
        can_finalize = self.get_common_version() > self.version
        weights = {self.roll_all_nodes: 1 if can_finalize else 3, self.roll_one_node: 2,
                   self.finalize_format: 6 * can_finalize,
                   self.revert_format: 3 * (self.version > 1),
                   self.kill_nodes: 1, self.pause_node: 1, self.wipe_node: 1,
                   self.move_partition: 1}
        [step] = self.random.choices(list(weights), list(weights.values()))
        print(step.__name__, f"format_version={self.version}",
              [release["version"] for release in self.releases.values()])
        step()
        self.cluster.wait_until_settled()

    def get_common_version(self):
        return min(release["max_format_version"] for release in self.releases.values())

    def choose_usable_release(self):
        return self.random.choice([release for release in BUILDS
                                   if self.version in list_formats(release)])

    def roll_nodes(self, release, node_ids):
        if self.version in list_formats(release):
            self.cluster.roll_nodes(release["binary"], *node_ids)
            self.releases.update(dict.fromkeys(node_ids, release))
        else:
            self.cluster.expect_refused_roll(release["binary"], node_ids[0])

    def roll_all_nodes(self):
        self.roll_nodes(self.choose_usable_release(), NODE_IDS)

    def roll_one_node(self):
        self.roll_nodes(self.random.choice(BUILDS), [self.random.choice(NODE_IDS)])

    def change_format(self, command, version):
        """A fault may interrupt the first attempt."""
        option = f"--format-version={version}"
        if inject_fault := self.random.choice([None, self.kill_nodes, self.kill_nodes,
                                               self.pause_node, self.move_partition]):
            with ThreadPoolExecutor() as executor:
                executor.submit(self.cluster.run_admin, "upgrade", command, option, "--timeout=1m",
                                expected_status=None)
                time.sleep(self.random.uniform(0, 0.6))
                inject_fault()
            self.cluster.wait_until_settled()
        self.cluster.change_format(command, version, option)
        self.version = version
        self.record_written_layout()

    def finalize_format(self):
        self.change_format("finalize",
                           self.random.randint(self.version + 1, self.get_common_version()))

    def revert_format(self):
        if self.version + 1 in self.written_layouts:
            assert SEGMENT_LAYOUTS[self.version + 1] in self.cluster.expect_refused_change("revert")
        else:
            self.change_format("revert", self.version - 1)

    def kill_nodes(self):
        node_ids = self.random.sample(NODE_IDS, self.random.choice([1, 1, 2, len(NODE_IDS)]))
        self.cluster.run_dev("kill", *node_ids)
        time.sleep(self.random.uniform(0, 1))
        self.cluster.run_dev("start", *node_ids)

    def pause_node(self):
        pid = self.cluster.get_pid(self.random.choice(NODE_IDS))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(self.random.uniform(0, 2))
        os.kill(pid, signal.SIGCONT)

    def wipe_node(self):
        node_id = self.random.choice(NODE_IDS)
        self.releases[node_id] = self.choose_usable_release()
        self.cluster.wipe_node(node_id)
        self.cluster.start_nodes(node_id, binary=self.releases[node_id]["binary"])

    def move_partition(self):
        self.cluster.move_partition(self.random.randrange(PARTITION_COUNT),
                                    self.random.sample(NODE_IDS, 3))


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_plan(start_release, seed):
    plan = Plan(seed, start_release)
    for _ in range(STEP_COUNT):
        plan.run_step()
    plan.cluster.finish_and_verify()
