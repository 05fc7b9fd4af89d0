"""A replica keeps a copy of the acknowledged records that it does not know to be committed."""

import base64
import re

import pytest

from harness.commands import wait_until
from harness.faults.backups import Backup
from harness.faults.node_faults import stop_nodes
from harness.reboot import clear_machine_memory
from harness.scenarios.fork_reports import dump_archives
from harness.scenarios.forks import LOST, NEW, SHARED, append_batches

pytestmark = pytest.mark.bug(115)


def emulate_power_loss(cluster, node_id):
    """The node forgets its commit points, which no acknowledgement waits for."""
    clear_machine_memory(cluster, [node_id])
    for path in cluster.get_data_directory(node_id).glob("*/commits"):
        path.unlink()


@pytest.mark.parametrize("needs_state_transfer, restarts_before_vote",
                         [(False, False), (True, False), (False, True)])
def test_records_are_archived_after_wrong_attestation(start_fault_cluster, needs_state_transfer,
                                                      restarts_before_vote):
    cluster = start_fault_cluster(4, 1, checkpoint_interval="1h", digest_interval=None)
    # A control group on node 4 alone neither forks nor waits.
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=4", "--force")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    append_batches(cluster, SHARED)
    cluster.run_dev("stop", 3)
    cluster.run_dev("stop", 4)
    with stop_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), "rsync_inplace")
    append_batches(cluster, LOST)
    cluster.run_dev("kill", 1, 2)
    emulate_power_loss(cluster, 2)
    backup.restore_data()
    clear_machine_memory(cluster, [1])
    cluster.start_nodes([1, 4] if restarts_before_vote else [1, 3, 4])
    wait_until(lambda: cluster.call_node(1, "node.attest_disk", node_ids=[1]).get("attested_nodes"),
               "the attestation")
    if restarts_before_vote:
        with stop_nodes(cluster, [1]):
            pass
        cluster.start_node(3)
    append_batches(cluster, NEW)
    if needs_state_transfer:
        for node_id in (1, 3):
            with stop_nodes(cluster, [node_id]):
                pass
            append_batches(cluster, ["later"])
    cluster.start_node(2)

    # A view change before the kill stores the commit point. The replica then stops at the fork.
    def has_archive():
        cluster.call_node(2, "node.resolve_forks")
        return re.search(r"event=(entries|replica)_archived \S+/[1-9]\d*-0\.", cluster.read_log(2))

    wait_until(has_archive, "the archive", 20)
    values = [base64.b64decode(item["value"]).decode()
              for item in dump_archives(cluster, "[1-9]*-0.*") if item["type"] == "record"]
    assert values[-len(LOST):] == LOST
