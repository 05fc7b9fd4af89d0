"""Draining and decommissioning all nodes of a rack."""

from harness.commands import wait_until
from harness.load import Load


def list_nodes(cluster, key):
    """Returns the IDs of the nodes whose value of key is true or not 0."""
    nodes = cluster.query_admin("cluster", "status")["nodes"]
    return [node["node_id"] for node in nodes if node[key]]


def get_refusal(cluster, *arguments):
    return cluster.run_admin("rack", *arguments, expected_status=1).stderr


def test_drains_one_rack_at_a_time_and_keeps_three_racks(start_cluster):
    cluster = start_cluster(6)
    cluster.create_topic("events", 12)
    assert '"rack-0", "rack-1", "rack-2"' in get_refusal(cluster, "drain", "rack0")
    assert "would be in only 2 racks" in get_refusal(cluster, "decommission", "rack-0")
    with Load(cluster, "events", rate=200) as load:
        assert cluster.query_admin("rack", "drain", "rack-0")["node_ids"] == [1, 4]
        assert not {1, 4} & set(list_nodes(cluster, "primary_count"))
        assert "holds a restart permit" in get_refusal(cluster, "drain", "rack-1", "--timeout=2s")
        assert list_nodes(cluster, "has_permit") == [1, 4]
        cluster.run_admin("rack", "undrain", "rack-0")
        assert list_nodes(cluster, "has_permit") == []
        wait_until(lambda: list_nodes(cluster, "primary_count") == cluster.node_ids, "primaries")
        load.finish_and_check()


def test_decommissions_a_rack_and_refuses_to_drain_a_majority(start_cluster):
    cluster = start_cluster(6)
    cluster.create_topic("events", 6)
    with Load(cluster, "events", rate=200) as load:
        cluster.run_dev("kill", 6)
        result = cluster.query_admin("rack", "decommission", "rack-2", "--force")
        assert (result["node_ids"], result["remaining_replica_count"]) == ([3, 6], 0)
        load.finish_and_check()
    assert list_nodes(cluster, "node_id") == [1, 2, 4, 5]
    cluster.run_admin("cluster", "verify")
    assert "2 of the 3 replicas" in get_refusal(cluster, "drain", "rack-0")
    assert "2 nodes would remain" in get_refusal(cluster, "decommission", "rack-0", "--force")
    assert "has no node" in get_refusal(cluster, "undrain", "rack-2")
    assert list_nodes(cluster, "has_permit") == []
