"""Groups whose replicas have different histories."""

import contextlib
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
    # Node 2 gets the last commit, and the registration of node 1, so that the metadata forks too.
    cluster.wait_until_idle([1, 2])
    wait_until(lambda: cluster.list_replicas(2, "events")[0]["end_offset"] == len(SHARED + LOST),
               "the commit on node 2")
    if absence == "pause":
        node_faults.send_signal(cluster, [2], signal.SIGSTOP)
    else:
        cluster.run_dev(absence, 2)
    cluster.run_dev("kill", 1)
    backup.restore_data()
    clear_machine_memory(cluster, [1])
    cluster.run_dev("start", 1, 3)
    append_batches(cluster, NEW)


def resume_node_2(cluster):
    """Returns once node 1, whose rollback node 2 remembers, has restarted and votes again.

    As a restored member, it starts a view only while node 2 runs.
    """
    def is_voting():
        with contextlib.suppress(ConnectionError):
            replicas = cluster.call_node(1, "node.status").get("replicas")
            return replicas and all(item["role"] in ("primary", "backup") for item in replicas)

    node_faults.send_signal(cluster, [2], signal.SIGCONT)
    wait_until(lambda: "is_restored=true" in cluster.read_log(1), "the restart of node 1")
    wait_until(is_voting, "a view with node 1")


def wait_for_fork_report(cluster):
    def is_reported():
        response = cluster.call_node(3, "topic.describe", name="events")
        return "node 2: it has stopped at a fork" in str(response)

    wait_until(is_reported, "the report of the fork")
