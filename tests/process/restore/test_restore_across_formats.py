"""Restores from backups that precede a finalize or a revert."""

import pytest

from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import VRLOG, wait_until
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.formats import revert_to_format
from harness.scenarios.restored_groups import back_up_nodes, wait_for_status_text
from harness.scenarios.restores import (confirm_restores, confirm_until_recovered, fork_metadata,
                                        restore_nodes)
from harness.symptoms import check_symptom

CONTROL_IDS = [1, 2, 3]


@pytest.mark.bug(2230)
def test_recovery_across_a_finalize_keeps_balancing_settings(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    revert_to_format(cluster, 7)
    cluster.create_topic("pinned", 1)
    backups = back_up_nodes(cluster, CONTROL_IDS, "replace")
    cluster.run_admin("upgrade", "finalize")
    cluster.run_admin("cluster", "alter", "--config", "auto.balance.delay.ms=7000", node_id=4)
    cluster.run_admin("partition", "pin", "pinned", node_id=4)
    with fork_metadata(cluster, backups):
        pass
    config = cluster.call_node(1, "cluster.settings")["config"]
    assert config["auto.balance.delay.ms"] == "7000"
    assert cluster.list_partitions("pinned")[0]["is_pinned"]


@pytest.mark.bug(4232)
def test_recovery_from_a_rolled_back_node_names_the_remedy(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    backups = back_up_nodes(cluster, CONTROL_IDS, "replace")
    revert_to_format(cluster, 7)
    cluster.wait_until_idle()
    cluster.run_dev("stop", 4)
    restore_nodes(cluster, CONTROL_IDS, backups)
    confirm_restores(cluster, CONTROL_IDS)
    cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 4)
    wait_for_status_text(cluster, "of node 4; run `vrlog cluster recover-metadata`")

    # The frames of the newer format can close that node's connections before the reply.
    def is_remedy_named():
        result = cluster.run_admin("cluster", "recover-metadata", "--timeout=3s", node_id=4,
                                   expected_status=1)
        return "start that node with the release of the control nodes" in result.stderr

    wait_until(is_remedy_named, "the refusal")
    cluster.run_dev("stop", 4)
    cluster.run_dev("start", "--binary", VRLOG, 4)
    wait_for_status_text(cluster, "of node 4; run `vrlog cluster recover-metadata`")
    cluster.run_admin("cluster", "recover-metadata", node_id=4)
    cluster.wait_for_status(is_healthy=True, live_node_count=4)


@pytest.mark.known_bug(4231)
@pytest.mark.bug(4231)
def test_partition_restored_after_a_revert_is_readable_once_healthy(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3, record_deletion_delay="1s")
    assert "error" not in cluster.call_node(1, "topic.create", name="orders", replicas=3,
                                            assignments=[[4, 5, 6]])
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    producer.list_topics("orders", 60)
    write_transaction(producer, "orders", ["committed"])
    del producer
    wait_until(lambda: cluster.consume_lines("orders") == ["committed"], "the marker")
    cluster.wait_until_idle()
    backups = back_up_nodes(cluster, [4, 5, 6], "replace")
    cluster.run_client("partition", "delete-records", "orders", 0, "--before", 2)
    wait_until(lambda: cluster.call_node(1, "upgrade.status").get("revert_blockers") == [],
               "the end of the revert blockers")
    revert_to_format(cluster, 7)
    restore_nodes(cluster, [4, 5, 6], backups)
    confirm_until_recovered(cluster)
    cluster.wait_until_healthy()
    result = cluster.run_client("consume", "orders", "--timeout=2s", expected_status=None)
    with check_symptom():
        assert result.stdout == "committed\n", result.stderr
