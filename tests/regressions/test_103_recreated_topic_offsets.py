"""A node that has missed the recreation of a topic does not use the offsets of its predecessor."""

from faults.network import add_reverse_links, drop_packets, make_links
from harness.commands import wait_until


def test_lagging_node_neither_returns_nor_commits_old_offsets(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(4, 1, has_private_network=True)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    client, group = connect_client(cluster, 4), "group"
    client.find_coordinator(group)
    for topic in ("events", "__consumer_offsets"):
        for partition in cluster.list_partitions(topic):
            cluster.call_node(1, "partition.move", topic=topic, partition=partition["partition"],
                              nodes=[1, 2, 3] if topic == "events" else [2, 3, 1])
    cluster.wait_until_recovered()
    wait_until(lambda: client.find_coordinator(group) == 2, "the preferred coordinator")
    client.commit_offsets(group, {0: 100})
    with drop_packets(cluster, add_reverse_links(make_links([4], [1]))):
        cluster.run_admin("topic", "delete", "events", node_id=1)
        wait_until(lambda: "topic_id" in cluster.call_node(
            1, "topic.create", name="events", assignments=[[1, 2, 3]]), "the new topic")
        error, offset = client.fetch_committed_offset(group)
        assert error != 0 or offset == -1
        client.send_commit(group, {0: 7})
        expected_offset = 7 if client.read_commit_error() == 0 else -1
    wait_until(lambda: client.fetch_committed_offset(group) == (0, expected_offset),
               f"{expected_offset=}")
    cluster.run_admin("topic", "undelete", "events", "--as", "old", node_id=4)
    wait_until(lambda: client.fetch_committed_offset(group, "old") == (0, 100), "the old offset")
