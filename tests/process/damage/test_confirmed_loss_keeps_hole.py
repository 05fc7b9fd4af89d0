"""`confirm-restore` ends a log at an entry that no member has, unless records follow that entry."""

import pytest

from harness.commands import wait_until
from harness.faults import damage
from harness.faults.node_faults import kill_nodes
from harness.faults.produce_connection import append_record
from harness.scenarios import wal_records

pytestmark = pytest.mark.bug(464)


def damage_text(cluster, node_id, text):
    """The summary of the write stays readable, so boot knows which entry is lost."""
    path = cluster.get_data_directory(node_id) / "shard-0/wal"
    damage.zero_wal_copies(path)
    content = path.read_bytes()
    position = content.index(text.encode())
    while position >= 0:
        damage.overwrite_bytes(path, position, b"?")
        position = content.find(text.encode(), position + 1)


def confirm_loss(cluster, node_id, topic="events"):
    replicas = cluster.call_node(node_id, "node.confirm_restore")["replicas"]
    return next(replica for replica in replicas if replica["topic"] == topic)


def test_later_view_names_entry_of_lost_writes(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, **wal_records.SETTINGS)
    wal_records.append_on_majority(cluster)
    with kill_nodes(cluster, [1]):
        pass
    assert cluster.consume_lines("events") == ["first", wal_records.VALUE]
    cluster.run_dev("kill", 1)
    wal_records.destroy_entry(cluster, 1)
    assert "its WAL has lost writes" in cluster.run_dev("start", 1, expected_status=1).stderr
    assert confirm_loss(cluster, 1)["end_offset"] == 1
    wait_until(lambda: append_record(cluster, 1) == 0, "an append")


@pytest.mark.parametrize("replica_count", [1, 3])
def test_group_resumes_before_entry_that_no_member_has(start_fault_cluster, replica_count):
    cluster = start_fault_cluster(partition_count=1, replica_count=replica_count,
                                  **wal_records.SETTINGS)
    node_ids = wal_records.append_on_majority(cluster)
    with kill_nodes(cluster, cluster.node_ids):
        for node_id in node_ids:
            damage_text(cluster, node_id, wal_records.MARKER)
    for node_id in node_ids:
        wal_records.wait_for_reason(cluster, node_id, "confirm-restore")
    for node_id in node_ids:
        assert append_record(cluster, node_id) != 0
        assert confirm_loss(cluster, node_id)["end_offset"] == 1
    cluster.produce_lines("events", ["accepted"])
    with kill_nodes(cluster, cluster.node_ids):
        pass
    assert cluster.consume_lines("events") == ["first", "accepted"]


def test_control_group_resumes_and_recovers_its_metadata(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, **wal_records.SETTINGS)
    for topic in (wal_records.VALUE, "later"):
        cluster.create_topic(topic, replica_count=1)
        cluster.produce_lines(topic, ["value"])
    cluster.run_dev("kill", 1)
    damage_text(cluster, 1, wal_records.MARKER)
    assert "its WAL has lost writes" in cluster.run_dev("start", 1, expected_status=1).stderr
    cluster.run_admin("node", "confirm-restore")
    wait_until(lambda: "recover-metadata" in str(cluster.call_node(1, "cluster.status")),
               "the request to recover the metadata")
    cluster.run_admin("cluster", "recover-metadata")
    cluster.wait_until_recovered()
    for topic in (wal_records.VALUE, "later"):
        assert cluster.consume_lines(topic) == ["value"]


def test_records_after_the_lost_entry_are_kept_for_salvage(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, **wal_records.SETTINGS)
    wal_records.append_on_majority(cluster)
    cluster.produce_lines("events", ["last"])
    cluster.run_dev("kill", 1)
    wal_records.destroy_entry(cluster, 1)
    cluster.run_dev("start", 1, expected_status=1)
    assert "of events has readable records" in cluster.run_admin("node", "confirm-restore").stdout
    assert append_record(cluster, 1) != 0
    wal_records.wait_for_reason(cluster, 1, "vrlog partition salvage")
    target_cluster = start_fault_cluster(1, 1, 1)
    cluster.run_admin("partition", "salvage", "events", 0, "--to", "saved", "--force",
                      "--bootstrap", target_cluster.bootstrap, expected_status=None)
    assert target_cluster.consume_lines("saved") == ["first", "last"]
