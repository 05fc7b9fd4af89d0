"""Three intact members do not wait for the wiped target of a move that was reverted."""

import signal
import time

import pytest

from harness.faults.cluster import run_cluster
from harness.faults.node_faults import kill_nodes, send_signal
from harness.reboot import clear_machine_memory
from harness.scenarios.appends import check_append_succeeds

pytestmark = pytest.mark.bug(410)


@pytest.mark.known_bug(410, is_race=True)
def test_rebooted_members_serve_without_former_learner(tmp_path):
    # The timeouts keep the reconfiguration uncommitted while its primary stays.
    with run_cluster(tmp_path, 7, 3, failure_timeout="3s", session_timeout="6s") as cluster:
        cluster.call_node(1, "topic.create", name="events", assignments=[[5, 4, 6]])
        cluster.produce_lines("events", ["value"])
        cluster.verify_replicas()
        cluster.run_dev("kill", 6)
        send_signal(cluster, [4], signal.SIGSTOP)
        for nodes in ([5, 6, 7], [5, 4, 6]):
            cluster.call_node(1, "partition.move", topic="events", partition=0, nodes=nodes)
            time.sleep(1)
        with kill_nodes(cluster, [4, 5, 6, 7]):
            clear_machine_memory(cluster, [4, 5, 6, 7])
            cluster.wipe_node(7)
        check_append_succeeds(cluster)
