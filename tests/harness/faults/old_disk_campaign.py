"""Restores one disk at a time beside lagging members under load, then checks the history.

It needs root. The seed fixes the scenarios and the records, but not their timing.
"""

import argparse
import contextlib
import dataclasses
import json
import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.commands import VRLOG, run_command, wait_until
from harness.faults import network, node_faults
from harness.faults.background import repeat_in_background
from harness.faults.backups import IN_PLACE_METHODS, METHODS, Backup
from harness.faults.checker import PartitionHistory, find_reused_offsets
from harness.faults.cluster import SETTINGS, FaultCluster, run_cluster
from harness.faults.data_loss import attest_if_awaited
from harness.faults.history import read_events
from harness.faults.topic_changes import TopicChanger
from harness.faults.workload import Workload
from harness.reboot import clear_machine_memory

PROCESS_OUTAGES = {"kill": node_faults.kill_nodes, "stop": node_faults.stop_nodes,
                   "pause": node_faults.pause_nodes, "power": node_faults.cut_power}
PARTIAL_PATTERNS = ["shard-0", "shard-*", "shard-*/wal", "shard-*/records-*",
                    "shard-*/records-[01]", "shard-*/[rw]*", "shard-*/[0-9]*-*", "*.frame",
                    "node-?"]
# Longer than boot_wait, a view change and a client's reconnection together.
OLD_MAJORITY_SECONDS = 4


@dataclasses.dataclass(frozen=True)
class Scenario:
    """The restored node and current_ids acknowledge records that lagging_ids miss."""
    restored_id: int
    lagging_ids: list[int]
    current_ids: list[int]
    method: str = "cp"
    # An empty pattern restores the whole disk.
    pattern: str = ""
    # A key of PROCESS_OUTAGES, or "none" for a backup of the running node.
    backup_outage: str = "kill"
    # Uses the node's previous backup, if that has the same method.
    reuses_backup: bool = False
    # Keys of PROCESS_OUTAGES. At most one of them may be "partition" instead.
    lagging_outage: str = "kill"
    current_outage: str = "kill"
    is_rebooted: bool = True
    # What follows the first boot on the old disk: "none", "restart" or "restore".
    repetition: str = "none"
    # When members are changed: "never", "before_backup", "after_backup" or "while_lagging".
    move_time: str = "never"


def generate_scenario(generator: random.Random, node_count: int, replica_count: int) -> Scenario:
    restored_id, *other_ids = generator.sample(range(1, node_count + 1), node_count)
    lagging_count = (replica_count - 1) // 2
    method = generator.choice([*METHODS, *IN_PLACE_METHODS, "block_image", "block_image"])
    is_partial = method in IN_PLACE_METHODS and generator.random() < 0.4
    lagging_outage, current_outage = generator.sample(
        ["kill", "kill", "power", "power", "pause", "pause", "partition"], 2)
    return Scenario(
        restored_id, other_ids[:lagging_count], other_ids[lagging_count:], method,
        pattern=generator.choice(PARTIAL_PATTERNS) if is_partial else "",
        backup_outage=generator.choice(["kill", "stop", "power", "none", "none"]),
        reuses_backup=generator.random() < 0.7, lagging_outage=lagging_outage,
        current_outage=current_outage, is_rebooted=generator.random() < 0.7,
        repetition=generator.choice(["none", "none", "restart", "restore"]),
        move_time=generator.choice(["never", "before_backup", "after_backup", "while_lagging"])
        if node_count > 3 else "never")


class Campaign:
    def __init__(self, cluster: FaultCluster, workload: Workload, replica_count: int,
                 seed: int) -> None:
        self.cluster = cluster
        self.workload = workload
        self.replica_count = replica_count
        self.generator = random.Random(f"{seed}:moves")
        self.topics = TopicChanger(cluster, seed)
        self.backups: dict[int, Backup] = {}
        self.counts: Counter[str] = Counter()

    def inject_outage(self, name: str,
                      node_ids: list[int]) -> contextlib.AbstractContextManager[None]:
        if name == "none":
            return contextlib.nullcontext()
        if name == "partition":
            links = network.make_links(node_ids, set(self.cluster.node_ids) - set(node_ids))
            return network.drop_packets(self.cluster, network.add_reverse_links(links))
        return PROCESS_OUTAGES[name](self.cluster, node_ids)

    def start_moves(self, scenario: Scenario, move_time: str) -> None:
        if scenario.move_time != move_time:
            return
        for index in range(3):
            response = self.cluster.call_node(
                scenario.restored_id, "partition.move", topic="moving", partition=index,
                nodes=self.generator.sample(self.cluster.node_ids, 3), force=True)
            self.counts["move_count"] += "error" not in response
        self.cluster.call_node(
            scenario.restored_id, "cluster.set_control_nodes", force=True,
            control_nodes=self.generator.sample(self.cluster.node_ids, self.replica_count))
        time.sleep(self.generator.choice([0, 0.1, 0.3, 1]))

    def delete_backups(self) -> None:
        while self.backups:
            self.backups.popitem()[1].delete_files()

    def take_backup(self, scenario: Scenario) -> None:
        node_id = scenario.restored_id
        if backup := self.backups.get(node_id):
            if scenario.reuses_backup and backup.method == scenario.method:
                self.counts["reused_backup_count"] += 1
                return
            backup.delete_files()
        with self.inject_outage(scenario.backup_outage, [node_id]):
            self.backups[node_id] = Backup(
                self.cluster.get_data_directory(node_id), scenario.method,
                self.cluster.disks[node_id], is_running=scenario.backup_outage == "none")

    def restore_node(self, scenario: Scenario) -> None:
        backup = self.backups[scenario.restored_id]
        with node_faults.kill_nodes(self.cluster, [scenario.restored_id]):
            if scenario.pattern:
                backup.restore_files(scenario.pattern)
            else:
                backup.restore_data()
            run_command("sync", "--file-system", backup.data_directory)
            if scenario.is_rebooted:
                clear_machine_memory(self.cluster, [scenario.restored_id])

    @contextlib.contextmanager
    def form_old_majority(self, scenario: Scenario) -> Iterator[None]:
        """During the block, only the restored and the lagging nodes reach each other."""
        node_id = scenario.restored_id
        self.cluster.wait_until_recovered()
        self.start_moves(scenario, "before_backup")
        self.take_backup(scenario)
        self.cluster.wait_until_recovered()
        self.start_moves(scenario, "after_backup")
        with (repeat_in_background(self.topics.change_topic, 0.5),
              contextlib.ExitStack() as lagging_outage):
            lagging_outage.enter_context(
                self.inject_outage(scenario.lagging_outage, scenario.lagging_ids))
            wait_until(lambda: self.workload.try_append(node_id), "an acknowledgement")
            self.start_moves(scenario, "while_lagging")
            time.sleep(1)
            with self.inject_outage(scenario.current_outage, scenario.current_ids):
                self.restore_node(scenario)
                lagging_outage.close()
                if scenario.repetition != "none":
                    time.sleep(1)
                if scenario.repetition == "restore":
                    self.restore_node(scenario)
                elif scenario.repetition == "restart":
                    self.cluster.run_dev("kill", node_id)
                    self.cluster.start_node(node_id)
                yield

    def run_scenario(self, scenario: Scenario) -> None:
        with ThreadPoolExecutor(1) as executor, self.form_old_majority(scenario):
            probe = executor.submit(self.workload.try_append, scenario.lagging_ids[0])
            time.sleep(OLD_MAJORITY_SECONDS)
        probe.result()
        self.wait_for_recovery(scenario)
        self.workload.wait_for_progress()
        self.topics.check_topics()

    def wait_for_recovery(self, scenario: Scenario) -> None:
        rebooted_ids = [*scenario.lagging_ids * (scenario.lagging_outage == "power"),
                        *scenario.current_ids * (scenario.current_outage == "power")]
        self.counts["attestation_count"] += attest_if_awaited(self.cluster, rebooted_ids)
        self.cluster.wait_until_recovered()


@contextlib.contextmanager
def report_reused_offsets(workload: Workload) -> Iterator[None]:
    """A fork can stop nodes before the final read, so a failure checks the partial history."""
    try:
        yield
    except (AssertionError, OSError):
        workload.kill_clients()
        for partition in workload.partitions:
            history = PartitionHistory(read_events(workload.history_path, partition))
            violation = next(find_reused_offsets(history), None)
            assert not violation, f"find_reused_offsets: {violation}"
        raise


@contextlib.contextmanager
def run_workload(cluster: FaultCluster, replica_count: int, seed: int) -> Iterator[Workload]:
    cluster.create_topic("events", 4, replica_count)
    if len(cluster.node_ids) > 3:
        cluster.create_topic("moving", 3)
    with Workload(cluster, seed=seed) as workload, report_reused_offsets(workload):
        yield workload


@contextlib.contextmanager
def run_campaign(directory: Path, node_count: int = 3, replica_count: int = 3, seed: int = 0,
                 **options: Any) -> Iterator[Campaign]:
    """options are those of run_cluster. The end of the block checks the history."""
    with (run_cluster(directory, node_count, has_private_network=True, disk_size=2 << 30,
                      **options) as cluster,
          run_workload(cluster, replica_count, seed) as workload):
        campaign = Campaign(cluster, workload, replica_count, seed)
        try:
            yield campaign
        finally:
            campaign.delete_backups()


def main(start_campaign: Callable[..., contextlib.AbstractContextManager[Campaign]]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for disks, logs and history")
    parser.add_argument("--rounds", type=int, default=50)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3)
    parser.add_argument("--binary", type=Path, default=VRLOG, help="the founding build")
    parser.add_argument("--roll-to", type=Path, help="a build to install before the first round")
    parser.add_argument("--default-settings", action="store_true",
                        help="omit the settings that make checkpoints and state transfers frequent")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    generator = random.Random(arguments.seed)
    settings: dict[str, Any] = dict.fromkeys(SETTINGS) if arguments.default_settings else {}
    with start_campaign(arguments.directory.resolve(), arguments.nodes, arguments.replicas,
                        arguments.seed, binary=arguments.binary.resolve(), **settings) as campaign:
        if arguments.roll_to:
            campaign.cluster.run_dev("roll", "--binary", arguments.roll_to.resolve())
        for _ in range(arguments.rounds):
            scenario = generate_scenario(generator, arguments.nodes, arguments.replicas)
            print(time.strftime("%T"), scenario, flush=True)
            campaign.run_scenario(scenario)
    print("no violation in",
          json.dumps(campaign.counts + campaign.workload.count_events(), sort_keys=True))


if __name__ == "__main__":
    main(run_campaign)
