"""`partition undelete-records` does not answer not_found after it has restored the records."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.faults.node_faults import pause_nodes
from harness.scenarios.appends import delete_records

pytestmark = pytest.mark.bug(225)


def test_undelete_during_pause_of_backups(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    cluster.produce_lines("events", ["value"])
    delete_records(connect_client(cluster, 1), 1)
    primary_id = cluster.get_primary("events")
    with ThreadPoolExecutor() as executor, pause_nodes(cluster, {1, 2, 3} - {primary_id}):
        call = executor.submit(cluster.call_node, primary_id, "partition.undelete_records",
                               topic="events", partition=0)
        time.sleep(2)
    error_code = call.result().get("error", {}).get("code")
    assert error_code != "not_found"
