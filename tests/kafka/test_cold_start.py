"""The Java consumer of the Kafka 4 distribution in KAFKA_HOME, while all nodes restart."""

import os

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.faults.stock_client import RECORD_ID
from harness.faults.stock_load import StockLoad, make_java_library, read_samples
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append


@pytest.mark.bug(4981)
def test_group_reads_partition_whose_majority_boots_last(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(6, 1)
    library = make_java_library(f"{os.environ['KAFKA_HOME']}/libs/*")
    create_assigned_topic(cluster, library.name, [[1, 2, 3], [4, 5, 3]])
    client = connect_client(cluster, 1)
    client.find_coordinator("group")
    for partition in cluster.list_partitions("__consumer_offsets"):
        cluster.run_admin("partition", "move", "__consumer_offsets", partition["partition"],
                          "--nodes", "1,2,3,5,6")
    cluster.wait_for_moves()
    # Partition 1 gets a leader epoch above 0.
    cluster.run_dev("kill", 4)

    with StockLoad(cluster, library) as load:
        def append_and_read(partition, record_id):
            batch = make_batch([RECORD_ID.pack(record_id, 0)])
            wait_for_append(cluster, 1, library.name, batch, partition)
            load.wait_until_active()
            wait_until(lambda: record_id in (sample[0] for sample in read_samples(load.consumers)),
                       f"the consumer to read {record_id=} from {partition=}")

        load.start_consumer("group")
        append_and_read(1, 1)
        cluster.run_dev("kill", *cluster.node_ids)
        # A node without a peer reports an error for the topic.
        cluster.start_node(1)
        log_path = load.consumers[0].path.with_suffix(".log")
        wait_until(lambda: "java=LEADER_NOT_AVAILABLE" in log_path.read_text(), "the topic's error")
        # The control group knows no leader epoch of partition 1.
        cluster.start_nodes([2, 3])
        append_and_read(0, 2)
        cluster.start_nodes([4, 5, 6])
        append_and_read(1, 3)
