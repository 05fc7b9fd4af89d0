"""Groups whose replicas have different histories."""

import signal

from harness.commands import VRLOG, run_command, wait_until
from harness.faults import node_faults
from harness.faults.backups import Backup
from harness.reboot import clear_machine_memory

SHARED = ["shared 0", "shared 1"]
LOST = ["lost 0", "lost 1", "lost 2"]
NEW = [f"new {index}" for index in range(6)]


def append_batches(cluster, lines):
    for line in lines:
        run_command(VRLOG, "produce", "events", "--bootstrap", cluster.get_kafka_address(1),
                    input_text=f"{line}\n")


def fork_history(cluster, absence):
    """Node 1 forgets LOST, which node 2 has too, and appends NEW with node 3."""
    append_batches(cluster, SHARED)
    cluster.run_dev("stop", 3)
    with node_faults.stop_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), "rsync_inplace")
    append_batches(cluster, LOST)
    wait_until(lambda: cluster.list_replicas(2, "events")[0]["end_offset"] == len(SHARED + LOST),
               "the commit on node 2")
    # The metadata forks too only if node 2 has the registration of node 1.
    wait_until(lambda: cluster.call_node(1, "node.status")["is_registered"], "the registration")
    version = cluster.call_node(1, "node.status")["metadata_version"]
    wait_until(lambda: cluster.call_node(2, "node.status")["metadata_version"] >= version,
               f"metadata {version=} on node 2")
    if absence == "pause":
        node_faults.send_signal(cluster, [2], signal.SIGSTOP)
    else:
        cluster.run_dev(absence, 2)
    cluster.run_dev("kill", 1)
    backup.restore_data()
    clear_machine_memory(cluster, [1])
    cluster.run_dev("start", 1, 3)
    append_batches(cluster, NEW)


def wait_for_fork_report(cluster):
    def is_reported():
        response = cluster.call_node(3, "topic.describe", name="events")
        return "node 2: it has stopped at a fork" in str(response)

    wait_until(is_reported, "the report of the fork")
