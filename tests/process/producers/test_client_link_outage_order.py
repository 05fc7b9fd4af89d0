"""A batch that TCP retransmits for seconds is not stored behind a later one."""

import time

import pytest

from harness.faults.network import replace_chain
from harness.faults.node_client import make_batch
from harness.scenarios.appends import append_values, check_not_overtaken
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(202)


@pytest.mark.parametrize("format_version", [6, 7])
def test_retransmitted_batch_is_not_overtaken_after_drain(
        start_fault_cluster, connect_client, format_version):
    cluster = start_fault_cluster(partition_count=1, has_private_network=True)
    revert_to_format(cluster, format_version)
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id, client_id="producer")
    client.append_batch(make_batch([b"initial"]))
    replace_chain("input", [f"tcp dport {cluster.get_kafka_port(primary_id)} drop"])
    client.send_batch(make_batch([b"first"]))
    cluster.run_admin("node", "drain", primary_id)
    later_offset = append_values(cluster, primary_id % 3 + 1, [b"second"], "producer")
    time.sleep(2)
    replace_chain("input", [])
    check_not_overtaken(client, later_offset)
