"""A control majority that is restored to before `cluster set-control-nodes` can be confirmed."""

import contextlib
import re

import pytest

from harness.commands import VRLOG, wait_until
from harness.scenarios.restored_control_group import create_later_topic, resume_cluster
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import restore_nodes

pytestmark = pytest.mark.bug(462)


@pytest.mark.parametrize("control_nodes, former_member, restored_nodes", [
    ("2,3,4", 1, [3, 4]), ("1", 2, [1]), ("1,3,4", 2, [1, 3, 4])])
def test_control_group_resumes(start_fault_cluster, control_nodes, former_member, restored_nodes):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    backups = back_up_nodes(cluster, restored_nodes, "replace")
    cluster.run_admin("cluster", "set-control-nodes", f"--control-nodes={control_nodes}", "--force")
    wait_until(lambda: not cluster.list_replicas(former_member, "__control"), "the removal")
    create_later_topic(cluster)
    restore_nodes(cluster, restored_nodes, backups)
    resume_cluster(cluster, restored_nodes)


def test_control_group_resumes_from_the_metadata_of_an_added_node(start_fault_cluster):
    def run_restore_steps():
        for node_id in cluster.node_ids:
            with contextlib.suppress(ConnectionError):
                cluster.call_node(node_id, "node.confirm_restore")
                status = str(cluster.call_node(node_id, "cluster.status"))
                if match := re.search(r"of node (\d+); run `vrlog cluster recover-meta", status):
                    cluster.call_node(int(match[1]), "cluster.recover_metadata")
        return cluster.is_recovered()

    cluster = start_fault_cluster(4, 1, rack_count=3)
    cluster.produce_lines("events", ["kept"])
    restored_nodes = [1, 2, 3, 4]
    backups = back_up_nodes(cluster, restored_nodes, "replace")
    cluster.run_dev("up", "--nodes", 5, "--racks", 3, "--binary", VRLOG)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,3,5")
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=2,3,4", "--force")
    cluster.wait_until_recovered()
    version = cluster.call_node(2, "node.status")["metadata_version"]
    wait_until(lambda: cluster.call_node(5, "node.status")["metadata_version"] >= version,
               "the metadata on node 5")
    restore_nodes(cluster, restored_nodes, backups)
    wait_until(run_restore_steps, "recovery")
    assert cluster.consume_lines("events") == ["kept"]
