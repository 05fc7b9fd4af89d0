"""A batch that TCP retransmits for seconds is not stored behind a later one."""

import time

from faults.network import replace_chain
from faults.node_client import make_batch
from regressions.appends import append_values, check_not_overtaken


def test_retransmitted_batch_is_not_overtaken_after_drain(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1, has_private_network=True)
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id)
    client.append_batch(make_batch([b"initial"]))
    replace_chain("input", [f"tcp dport {cluster.get_kafka_port(primary_id)} drop"])
    client.send_batch(make_batch([b"first"]))
    cluster.run_admin("node", "drain", primary_id)
    later_offset = append_values(cluster, primary_id % 3 + 1, [b"second"])
    time.sleep(2)
    replace_chain("input", [])
    check_not_overtaken(client, later_offset)
