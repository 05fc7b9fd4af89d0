"""Injects seeded random faults under load, then checks the history and the use of resources.

It needs root. The seed fixes the faults and the records, but not their timing.
"""

import argparse
import contextlib
import json
import random
import shutil
import signal
import time
from collections import Counter
from pathlib import Path

from faults import damage, network, node_faults, resources
from faults.cluster import FaultCluster, run_cluster
from faults.history import Append, read_events
from faults.workload import Workload
from harness.commands import VRLOG, copy_as_new_build, run_command

# This node is never restarted, so a leak accumulates in its process.
MEASURED_NODE_ID = 6
RESTARTABLE_NODE_IDS = [1, 2, 3, 4, 5]
RESTARTING_FAULTS = [node_faults.kill_nodes, node_faults.stop_nodes, node_faults.cut_power,
                     node_faults.cut_power, node_faults.fail_disks]
OTHER_FAULTS = [node_faults.pause_nodes, node_faults.stall_disks, node_faults.slow_disks,
                node_faults.fill_disks]
MIN_ROUND_COUNT = 8


class FaultInjector:
    """A round overlaps several faults. At most one node loses data before the cluster recovers."""

    def __init__(self, cluster: FaultCluster, binaries: list[Path], seed: int) -> None:
        self.cluster = cluster
        self.binaries = binaries
        self.generator = random.Random(seed)
        self.fault_counts: Counter[str] = Counter()

    def log_fault(self, name: str, *details: object) -> None:
        self.fault_counts[name] += 1
        print(time.strftime("%T"), name, *details, flush=True)

    def run_round(self) -> None:
        first_step = self.generator.choice([self.roll_nodes, self.damage_node, self.damage_node,
                                            self.restore_node, self.change_membership, None])
        if first_step:
            first_step()
        for _ in range(self.generator.randint(1, 2)):
            self.overlap_faults()

    def overlap_faults(self) -> None:
        unaffected_ids = self.cluster.node_ids
        with contextlib.ExitStack() as faults:
            if self.generator.random() < 0.5:
                faults.enter_context(self.choose_network_fault())
                time.sleep(self.generator.uniform(0, 3))
            for _ in range(self.generator.randint(1, 2)):
                inject_fault = self.generator.choice(RESTARTING_FAULTS + OTHER_FAULTS)
                candidates = [node_id for node_id in unaffected_ids
                              if node_id != MEASURED_NODE_ID or inject_fault in OTHER_FAULTS]
                node_count = min(self.generator.choice([1, 1, 1, 2, 2, 5]), len(candidates))
                if node_ids := self.generator.sample(candidates, node_count):
                    unaffected_ids = sorted(set(unaffected_ids) - set(node_ids))
                    self.log_fault(inject_fault.__name__, node_ids)
                    faults.enter_context(inject_fault(self.cluster, node_ids))
                    time.sleep(self.generator.choice([0, 0.1, 0.6, 1, 2, 6]))

    def choose_network_fault(self) -> contextlib.AbstractContextManager[None]:
        node_ids = self.generator.sample(self.cluster.node_ids, len(self.cluster.node_ids))
        side_size = self.generator.randrange(1, len(node_ids))
        one_way_links = network.make_links(node_ids[:side_size], node_ids[side_size:])
        all_links = network.make_links(node_ids, node_ids)
        name, links, loss_percent = self.generator.choice([
            ("one_way_partition", one_way_links, 100),
            ("two_way_partition", network.add_reverse_links(one_way_links), 100),
            ("partial_partition", self.generator.sample(all_links, 8), 100),
            ("packet_loss", network.add_reverse_links(one_way_links), 15)])
        self.log_fault(name, *(f"{source}>{destination}" for source, destination in links))
        return network.drop_packets(self.cluster, links, loss_percent)

    def roll_nodes(self) -> None:
        node_ids = self.generator.sample(RESTARTABLE_NODE_IDS, self.generator.randint(1, 5))
        binary = self.generator.choice(self.binaries)
        self.log_fault("roll", node_ids, binary)
        self.cluster.run_dev("roll", "--binary", binary, *node_ids)

    def damage_node(self) -> None:
        node_id = self.generator.choice(RESTARTABLE_NODE_IDS)
        kind = self.generator.choice(list(damage.DAMAGE_KINDS))
        data_directory = self.cluster.get_data_directory(node_id)
        self.log_fault("damage", node_id, kind)
        with node_faults.kill_nodes(self.cluster, [node_id]):
            damage.damage_directory(data_directory, kind, random.Random(self.generator.random()))
            run_command("sync", "--file-system", data_directory)

    def restore_node(self) -> None:
        """Restores a node's previous backup, if it has one. Otherwise takes a backup."""
        node_id = self.generator.choice(RESTARTABLE_NODE_IDS)
        data_directory = self.cluster.get_data_directory(node_id)
        backup_directory = data_directory.with_name("backup")
        with node_faults.kill_nodes(self.cluster, [node_id]):
            if backup_directory.exists():
                self.log_fault("restore", node_id)
                damage.restore_directory(backup_directory, data_directory)
                run_command("sync", "--file-system", data_directory)
                shutil.rmtree(backup_directory)
            else:
                self.log_fault("backup", node_id)
                shutil.copytree(data_directory, backup_directory)

    def change_membership(self) -> None:
        """Only starts the change, so that the next faults interrupt it."""
        node_ids = self.generator.sample(self.cluster.node_ids, self.generator.choice([3, 5]))
        changes: dict[str, dict[str, object]] = {
            "partition.move": {"topic": "expiring", "partition": self.generator.randrange(6),
                               "nodes": node_ids[:3]},
            "topic.alter": {"name": "permanent", "replicas": len(node_ids)},
            "cluster.set_control_nodes": {"control_nodes": node_ids}}
        operation = self.generator.choice(list(changes))
        response = self.cluster.call_node(1, operation, **changes[operation])
        self.log_fault(operation, changes[operation], response.get("error", ""))


def run_soak(directory: Path, duration: float, seed: int,
             binaries: list[Path]) -> dict[str, object]:
    directory.mkdir(parents=True)
    binaries = binaries or [VRLOG, copy_as_new_build(VRLOG, directory / "vrlog")]
    retention_seconds = min(max(int(duration / 8), 10), 90)
    samples: list[resources.Sample] = []
    with run_cluster(directory, 6, has_private_network=True, disk_size=1 << 30) as cluster:
        cluster.create_topic("expiring", 6, 3, {"retention.ms": retention_seconds * 1000})
        cluster.create_topic("permanent", 2, 5)
        topic_id = cluster.query_admin("topic", "describe", "permanent")["topic_id"]
        injector = FaultInjector(cluster, binaries, seed)
        with Workload(cluster, seed=seed) as workload:
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline or len(samples) < MIN_ROUND_COUNT:
                injector.run_round()
                cluster.wait_until_recovered()
                workload.wait_for_progress()
                cluster.run_admin("cluster", "verify")
                samples.append(resources.measure_process(cluster.get_pid(MEASURED_NODE_ID)))
                samples[-1]["disk_bytes"] = sum(
                    resources.measure_directory(cluster.get_data_directory(node_id), topic_id)
                    for node_id in cluster.node_ids)
                print(time.strftime("%T"), f"round={len(samples)}", samples[-1], flush=True)
    medians = {name: resources.compute_quarter_medians(samples, name) for name in samples[0]}
    assert not resources.find_growing_resources(samples), f"quarter_medians={medians}"
    event_counts = Counter(
        f"{event.client}: {event.error or 'acknowledged'}" if isinstance(event, Append)
        else type(event).__name__ for event in read_events(workload.history_path))
    return {"seed": seed, "round_count": len(samples), "fault_counts": injector.fault_counts,
            "event_counts": event_counts, "quarter_medians": medians}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for disks, logs and history")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, action="append", default=[],
                        help="a build that nodes are rolled to; repeat it to mix releases")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    report = run_soak(arguments.directory.resolve(), arguments.minutes * 60, arguments.seed,
                      [binary.resolve() for binary in arguments.binary])
    print(json.dumps(report, indent=2, sort_keys=True))


if __name__ == "__main__":
    main()
