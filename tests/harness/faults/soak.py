"""Injects seeded random faults under load, then checks the history and the use of resources.

It needs root. The seed fixes the faults and the records, but not their timing.
"""

import argparse
import contextlib
import itertools
import json
import random
import signal
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.admin_http import read_metrics
from harness.commands import VRLOG, copy_as_new_build, wait_until
from harness.faults import balancing, damage, data_loss, network, node_faults, resources, security
from harness.faults.background import repeat_in_background
from harness.faults.backups import METHODS
from harness.faults.client_context import ClientContext
from harness.faults.cluster import FaultCluster, run_cluster
from harness.faults.idle_connections import IdleConnections
from harness.faults.record_deletions import RecordDeleter
from harness.faults.release_changes import ReleaseChanger, list_formats
from harness.faults.topic_changes import TopicChanger
from harness.faults.transaction_workload import TransactionWorkload
from harness.faults.workload import Workload

# This node is never restarted, so a leak accumulates in its process.
MEASURED_NODE_ID = 6
RESTARTABLE_NODE_IDS = [1, 2, 3, 4, 5]
RESTARTING_FAULTS = [node_faults.kill_nodes, node_faults.stop_nodes, node_faults.cut_power,
                     node_faults.cut_power, node_faults.fail_disks]
OTHER_FAULTS = [node_faults.pause_nodes, node_faults.stall_disks, node_faults.slow_disks,
                node_faults.fill_disks]
FRONTEND_NODE_IDS = [2, 4, MEASURED_NODE_ID]
MIN_ROUND_COUNT = 8
WAL_SIZE = 12 << 20
IDLE_TOPIC = "idle"
IDLE_PARTITION_COUNT = 12
# The first format with compaction, transactions, automatic balancing and `upgrade start`.
FEATURE_FORMAT_VERSION = 8
# Each round reads all transactional records again, so their topics are replaced.
MAX_ROUNDS_PER_TRANSACTION_WORKLOAD = 20


class FaultInjector:
    """A round overlaps several faults. At most one node loses data before the cluster recovers."""

    def __init__(self, cluster: FaultCluster, binaries: list[Path], seed: int,
                 client_context: ClientContext) -> None:
        """binaries starts with VRLOG and a copy that has another build ID."""
        self.cluster = cluster
        self.other_build = binaries[1]
        self.client_context = client_context
        self.generator = random.Random(seed)
        self.backup_generator = random.Random(f"{seed}:backups")
        # These two describe the current round.
        self.data_loss_node_id: int | None = None
        self.rebooted_ids: set[int] = set()
        self.fault_counts: Counter[str] = Counter()
        self.releases = ReleaseChanger(cluster, RESTARTABLE_NODE_IDS, binaries, seed,
                                       self.log_fault, self.interrupt_command)
        self.topics = TopicChanger(cluster, seed)
        self.deleter = RecordDeleter(cluster, seed)
        # It is None below FEATURE_FORMAT_VERSION.
        self.transactions: TransactionWorkload | None = None
        self.transaction_counts: Counter[str] = Counter()
        self.workload_indexes = itertools.count()
        self.feature_generator = random.Random(f"{seed}:features")
        self.feature_steps = itertools.cycle([None, self.roll_fleet, None, self.unbalance_cluster])

    def log_fault(self, name: str, *details: object) -> None:
        self.fault_counts[name] += 1
        print(time.strftime("%T"), name, *details, flush=True)

    def run_round(self, progress: float, has_features: bool) -> None:
        """progress is the completed fraction of the run."""
        self.data_loss_node_id = None
        self.rebooted_ids.clear()
        has_several_formats = self.releases.first_format < self.releases.last_format
        if has_several_formats and self.generator.random() < (0.1 if self.transactions else 0.4):
            if self.transactions:
                self.expect_refused_revert()
                self.stop_transactions()
            self.releases.change_format(progress)
        if has_features:
            self.start_features()
        with self.transactions.run_clients() if self.transactions else contextlib.nullcontext():
            if self.transactions and (feature_step := next(self.feature_steps)):
                feature_step()
            self.inject_faults()
            self.cluster.wait_until_recovered()
        if self.transactions:
            balancing.wait_until_balanced(self.cluster, IDLE_TOPIC)
            self.cluster.wait_until_recovered()

    def start_features(self) -> None:
        if self.transactions:
            if self.transactions.check_count < MAX_ROUNDS_PER_TRANSACTION_WORKLOAD:
                return
            self.stop_transactions()
        if self.cluster.query_admin("upgrade", "status")["format_level"] >= FEATURE_FORMAT_VERSION:
            balancing.enable_balancing(self.cluster)
            self.transactions = TransactionWorkload(self.cluster, self.client_context,
                                                    next(self.workload_indexes))

    def stop_transactions(self) -> None:
        if self.transactions:
            self.transactions.wait_for_compaction()
            self.transaction_counts += self.transactions.count_results()
            self.transactions.delete_topics()
            self.transactions = None

    def expect_refused_revert(self) -> None:
        result = self.cluster.run_admin("upgrade", "revert", "--format-version",
                                        FEATURE_FORMAT_VERSION - 1, expected_status=1)
        self.log_fault("refused_revert", result.stderr.strip())
        assert self.cluster.query_admin("upgrade", "status")["format_level"] >= (
            FEATURE_FORMAT_VERSION)

    def roll_fleet(self) -> None:
        self.releases.roll_fleet(self.other_build)

    def unbalance_cluster(self) -> None:
        node_ids = self.feature_generator.sample(self.cluster.node_ids, 3)
        self.log_fault("unbalance", node_ids)
        balancing.unbalance_topic(self.cluster, IDLE_TOPIC, node_ids)

    def inject_faults(self) -> None:
        first_step = self.generator.choice([self.roll_nodes, self.damage_node, self.damage_node,
                                            self.restore_node, self.change_membership, None])
        if first_step:
            first_step()
        for _ in range(self.generator.randint(1, 2)):
            self.overlap_faults(self.cluster.node_ids)
        if self.data_loss_node_id and data_loss.attest_if_awaited(
                self.cluster, sorted(self.rebooted_ids - {self.data_loss_node_id})):
            self.log_fault("attestation")

    def interrupt_command(self, undisturbed_ids: list[int]) -> None:
        time.sleep(self.generator.uniform(0, 0.6))
        self.overlap_faults(sorted(set(self.cluster.node_ids) - set(undisturbed_ids)))

    def overlap_faults(self, unaffected_ids: list[int]) -> None:
        with contextlib.ExitStack() as faults:
            faults.enter_context(repeat_in_background(self.topics.change_topic, 0.7))
            faults.enter_context(repeat_in_background(self.deleter.delete_records, 0.4))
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
                    # Both lose unsynced change times, and with them the proof (bug 413).
                    if inject_fault in (node_faults.cut_power, node_faults.fail_disks):
                        self.rebooted_ids.update(node_ids)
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
        binary = self.generator.choice(
            self.releases.list_binaries(self.cluster.get_format_floor()))
        self.log_fault("roll", node_ids, binary)
        self.cluster.run_dev("roll", "--binary", binary, *node_ids)

    def damage_node(self) -> None:
        node_id = self.generator.choice(RESTARTABLE_NODE_IDS)
        kind = self.generator.choice(list(damage.DAMAGE_KINDS))
        self.log_fault("damage", node_id, kind)
        self.data_loss_node_id = node_id
        data_loss.damage_node(self.cluster, node_id, kind, random.Random(self.generator.random()))

    def restore_node(self) -> None:
        """Backs up one node, and restores another from the previous call's backup."""
        new_backup_id = self.generator.choice(RESTARTABLE_NODE_IDS)
        paths = {node_id: path for node_id in RESTARTABLE_NODE_IDS
                 if (path := data_loss.find_backup(self.cluster, node_id))}
        if new_backup_id not in paths:
            method = self.backup_generator.choice(METHODS)
            self.log_fault("backup", new_backup_id, method)
            data_loss.back_up_node(self.cluster, new_backup_id, method)
            if paths:
                self.cluster.wait_until_recovered()
        for node_id, path in paths.items():
            is_rebooted = self.backup_generator.random() < 0.7
            self.log_fault("restore", node_id, path.name, f"{is_rebooted=}")
            self.data_loss_node_id = node_id
            data_loss.restore_node(self.cluster, node_id, is_rebooted)

    def change_membership(self) -> None:
        """Only starts the change, so that the next faults interrupt it."""
        node_ids = self.generator.sample(self.cluster.node_ids, self.generator.choice([3, 5]))
        changes: dict[str, dict[str, object]] = {
            "partition.move": {"topic": "expiring", "partition": self.generator.randrange(6),
                               "nodes": node_ids[:3]},
            "topic.alter": {"name": "permanent", "replicas": len(node_ids), "force": True},
            "cluster.set_control_nodes": {"control_nodes": node_ids, "force": True}}
        operation = self.generator.choice(list(changes))
        response = self.cluster.call_node(1, operation, **changes[operation])
        self.log_fault(operation, changes[operation], response.get("error", ""))


def create_topics(cluster: FaultCluster, retention_seconds: int) -> None:
    cluster.create_topic("expiring", 6, 3, {"retention.ms": retention_seconds * 1000})
    cluster.create_topic("permanent", 2, 5 if len(cluster.node_ids) >= 5 else 3)


@contextlib.contextmanager
def fill_shards(cluster: FaultCluster) -> Iterator[dict[int, IdleConnections]]:
    shard_count = cluster.call_node(1, "node.status")["shard_count"]
    idle = {node_id: IdleConnections(cluster, node_id, shard_count)
            for node_id in FRONTEND_NODE_IDS}
    with contextlib.ExitStack() as threads:
        for connections in idle.values():
            threads.enter_context(repeat_in_background(connections.reopen_connections, 0.05))
        yield idle


def count_background_work(cluster: FaultCluster) -> dict[str, int]:
    """Returns how often the measured node has wrapped a WAL, scrubbed and applied retention."""
    metrics = read_metrics(cluster.get_admin_address(MEASURED_NODE_ID), cluster.tls_context)

    def sum_metric(name: str) -> int:
        return int(sum(value for key, value in metrics.items() if key.startswith(f"vrlog_{name}")))

    return {"wal_wraps": sum_metric("wal_written_bytes") // WAL_SIZE,
            "scrub_passes": sum_metric("scrub_passes"),
            "segment_deletions": cluster.read_log(MEASURED_NODE_ID).count("event=segments_deleted")}


def measure_resources(cluster: FaultCluster) -> resources.Sample:
    """Omits the segments of the topics that keep all of their records."""
    topic_ids = [topic["topic_id"] for topic in cluster.query_admin("topic", "list")["topics"]
                 if topic["name"].startswith(("permanent", IDLE_TOPIC, "transfers-"))]
    return {**resources.measure_process(cluster.get_pid(MEASURED_NODE_ID)), "disk_bytes": sum(
        resources.measure_directory(cluster.get_data_directory(node_id), topic_ids)
        for node_id in cluster.node_ids)}


def run_soak(directory: Path, duration: float, seed: int, binaries: list[Path],
             is_secure: bool = False, has_features: bool = True,
             min_round_count: int = MIN_ROUND_COUNT, **settings: Any) -> dict[str, object]:
    """has_features adds those of FEATURE_FORMAT_VERSION, while that format is active.

    Fewer than MIN_ROUND_COUNT rounds have too few samples for the check of resources.
    """
    directory.mkdir(parents=True)
    binaries = [VRLOG, copy_as_new_build(VRLOG, directory / "vrlog"), *binaries]
    oldest_binary = min(binaries, key=lambda binary: list_formats(binary)[-1])
    retention_seconds = min(max(int(duration / 8), 10), 90)
    samples: list[resources.Sample] = []
    with run_cluster(directory, 6, has_private_network=True, disk_size=1 << 30,
                     binary=oldest_binary, is_secure=is_secure, wal_size=WAL_SIZE,
                     frontend_count=1, **settings) as cluster:
        if oldest_binary != VRLOG:
            cluster.run_dev("roll", "--binary", VRLOG, MEASURED_NODE_ID)
        elif is_secure:
            # Together with the user's grants, it would block each revert.
            cluster.run_admin("cluster", "alter", "--config=acl.restrict.anonymous=false")
        if is_secure:
            # A right on transactional IDs would block each revert too.
            cluster.run_admin("user", "grant", security.USER_NAME, "write", "--resource=cluster",
                              "--prefix=")
        create_topics(cluster, retention_seconds)
        cluster.create_topic(IDLE_TOPIC, IDLE_PARTITION_COUNT)
        workload = Workload(cluster, seed=seed, idle_topic=IDLE_TOPIC)
        injector = FaultInjector(cluster, binaries, seed, ClientContext(**workload.context))
        with fill_shards(cluster) as idle, workload:
            start_time = time.monotonic()
            while (progress := min((time.monotonic() - start_time) / max(duration, 1),
                                   len(samples) / min_round_count)) < 1:
                injector.run_round(progress, has_features)
                workload.wait_for_progress()
                cluster.verify_replicas()
                injector.topics.check_topics()
                samples.append(measure_resources(cluster))
                samples[-1]["descriptor_count"] -= len(idle[MEASURED_NODE_ID].sockets)
                print(time.strftime("%T"), f"round={len(samples)}", samples[-1], flush=True)
            injector.stop_transactions()
        wait_until(lambda: not injector.topics.list_leaked_replicas(), "deletion of replicas")
        background_work = count_background_work(cluster)
    medians = {name: resources.compute_quarter_medians(samples, name) for name in samples[0]}
    report: dict[str, object] = {
        "seed": seed, "round_count": len(samples), "fault_counts": injector.fault_counts,
        "event_counts": workload.count_events(), "quarter_medians": medians,
        "transaction_counts": injector.transaction_counts,
        "background_work": background_work, "topic_change_count": injector.topics.change_count}
    if len(samples) >= MIN_ROUND_COUNT:
        growing_resources = resources.find_growing_resources(samples, duration)
        assert not growing_resources, f"{growing_resources=} report={json.dumps(report)}"
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for disks, logs and history")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, action="append", default=[],
                        help="a release to mix with the current build; repeatable")
    parser.add_argument("--secure", action="store_true", help="require TLS and SASL")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="a setting of every node; repeatable")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    report = run_soak(arguments.directory.resolve(), arguments.minutes * 60, arguments.seed,
                      [binary.resolve() for binary in arguments.binary], arguments.secure,
                      **dict(setting.split("=", 1) for setting in arguments.set))
    print(json.dumps(report, indent=2, sort_keys=True))


if __name__ == "__main__":
    main()
