"""Breaks single connections between nodes."""

import contextlib

from harness.scenarios.node_config import set_node_setting
from harness.scenarios.resumed_snapshots import record_connections


@contextlib.contextmanager
def proxy_peer_port(cluster, node_id, inspect_traffic):
    """Restarts node_id behind record_connections, which describes inspect_traffic."""
    hidden_port = cluster.get_kafka_port(len(cluster.node_ids) + node_id)
    cluster.run_dev("stop", node_id)
    set_node_setting(cluster, node_id, "peer_listen_address", f"127.0.0.1:{hidden_port}")
    set_node_setting(cluster, node_id, "peer_advertised_address", cluster.get_peer_address(node_id))
    with record_connections(cluster.get_kafka_port(node_id) + 1, hidden_port, inspect_traffic):
        cluster.start_node(node_id)
        cluster.wait_until_recovered()
        yield
