"""Nodes that know each other by name, behind slow or silent name servers."""

import re

import pytest

from harness.commands import VRLOG, run_command
from harness.faults.name_server import ANSWERING_ADDRESS, SILENT_ADDRESS, run_name_servers
from harness.faults.network import BASE_GROUP_ID, drop_packets
from harness.faults.problems import wait_for_warning


def set_name_servers(cluster, *addresses):
    """The timeout exceeds the 2 s of a peer handshake."""
    (cluster.directory / "resolv.conf").write_text(
        "".join(f"nameserver {address}\n" for address in addresses)
        + "options timeout:3 attempts:1\n")


def run_with_name_servers(cluster, *arguments, **options):
    run_command("unshare", "--mount", "--propagation=private", "sh", "-c",
                'mount --bind "$0" /etc/resolv.conf && exec "$@"',
                cluster.directory / "resolv.conf", VRLOG, *arguments, **options)


def start_nodes(cluster, *node_ids):
    for node_id in node_ids:
        run_with_name_servers(cluster, "dev", "start", "--dir", cluster.directory, node_id,
                              group=BASE_GROUP_ID + node_id)


@pytest.fixture
def cluster(start_fault_cluster):
    cluster = start_fault_cluster(has_private_network=True)
    cluster.run_dev("kill", *cluster.node_ids)
    addresses = [f"node{node_id}.test:{cluster.get_kafka_port(node_id) + 1}"
                 for node_id in cluster.node_ids]
    for node_id, address in zip(cluster.node_ids, addresses):
        path = cluster.get_node_directory(node_id) / "node.toml"
        admin_address = f"node{node_id}.test:{cluster.get_kafka_port(node_id) + 2}"
        path.write_text(re.sub(r"(?m)^seeds = .*", f"seeds = {addresses}", path.read_text())
                        + f'peer_advertised_address = "{address}"\n'
                        + f'admin_advertised_address = "{admin_address}"\n')
    with run_name_servers():
        set_name_servers(cluster, ANSWERING_ADDRESS)
        start_nodes(cluster, *cluster.node_ids)
        cluster.wait_until_recovered()
        # Each node stores the new addresses before it shows this topic.
        cluster.create_topic("other")
        cluster.wait_until_recovered()
        yield cluster


def test_nodes_rejoin_behind_a_silent_first_name_server(cluster):
    set_name_servers(cluster, SILENT_ADDRESS, ANSWERING_ADDRESS)
    for node_ids in ([3], cluster.node_ids):
        cluster.run_dev("kill", *node_ids)
        start_nodes(cluster, *node_ids)
        cluster.wait_until_recovered()
    assert wait_for_warning(cluster, 3, "its name servers took")["has_control_quorum"]
    cluster.run_dev("roll", "--binary", VRLOG, 3)
    cluster.produce_lines("events", ["a"])


def test_nodes_reconnect_while_no_name_server_answers(cluster):
    set_name_servers(cluster, SILENT_ADDRESS)
    with drop_packets(cluster, [(1, 3), (3, 1), (2, 3), (3, 2)]):
        wait_for_warning(cluster, 1, "no name server answers")
    cluster.wait_until_recovered()


def test_cluster_is_created_behind_a_silent_first_name_server(cluster):
    set_name_servers(cluster, SILENT_ADDRESS, ANSWERING_ADDRESS)
    for node_id in cluster.node_ids:
        cluster.wipe_node(node_id)
    start_nodes(cluster, *cluster.node_ids)
    cluster.run_admin("cluster", "init", "--control-nodes=1,2,3")
    run_with_name_servers(cluster, "topic", "create", "events",
                          f"--admin=node1.test:{cluster.get_kafka_port(1) + 2}")
    cluster.wait_until_recovered()
