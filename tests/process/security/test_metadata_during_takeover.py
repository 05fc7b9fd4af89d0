"""A predecessor follows the metadata while its successor boots (bugs 224 and 310)."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
from kafka.protocol.admin import CreateTopicsRequest, DescribeConfigsRequest

from harness.commands import VRLOG, wait_until
from harness.faults.node_client import make_batch
from harness.faults.security import USER_NAME
from harness.upgrade import start_upgrade

pytestmark = pytest.mark.bug(310)


@contextlib.contextmanager
def delay_successor_boot(cluster, node_id):
    cluster.run_admin("upgrade", "pause")
    with start_upgrade(cluster, node_id, VRLOG) as upgrade:
        wait_until(lambda: "waiting for a restart permit" in cluster.read_log(node_id),
                   "the end of the preflight")
        [successor_pid] = [
            int(pid) for path in Path(f"/proc/{cluster.get_pid(node_id)}/task").glob("*/children")
            for pid in path.read_text().split()]
        os.kill(successor_pid, signal.SIGSTOP)
        try:
            cluster.run_admin("upgrade", "resume")
            wait_until(lambda: cluster.call_node(1, "cluster.status")["live_node_count"] == 2,
                       "the end of the predecessor's session")
            yield
        finally:
            os.kill(successor_pid, signal.SIGCONT)
        output, _ = upgrade.communicate()
        assert upgrade.returncode == 0, output


def test_predecessor_sees_new_topics_and_deleted_users(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1, is_secure=True)
    client = connect_client(cluster, 3)
    with delay_successor_boot(cluster, 3):
        creation = client.call_api(CreateTopicsRequest[0]([("new", 1, 1, [], [])], 30_000))
        assert creation.topic_errors == [("new", 0)]
        assert client.call_api(DescribeConfigsRequest[0]([(2, "new", None)])).resources[0][0] == 0

        assert client.append_batch(make_batch([b"allowed"]))[0] == 0
        cluster.run_admin("user", "delete", USER_NAME, node_id=1)
        with pytest.raises(OSError):
            wait_until(lambda: not client.append_batch(make_batch([b"late"])), "the close", 10)
