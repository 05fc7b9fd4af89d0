"""Overlapping faults at a rate that keeps the pipelines and the WAL busy."""

from harness.faults.node_faults import cut_power, kill_nodes, pause_nodes, stall_disks
from harness.load import Load

RECORDS_PER_SECOND = 60_000


def test_every_record_survives_overlapping_faults_at_a_high_rate(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=3, config={"segment.bytes": "8MiB"},
                                  disk_size=2 << 30)
    with Load(cluster, "events", rate=RECORDS_PER_SECOND, producers=3, batch=10, max_batch=1000,
              record_size=32) as load:
        load.wait_for_progress(RECORDS_PER_SECOND)
        with kill_nodes(cluster, [1]):
            load.wait_for_progress(RECORDS_PER_SECOND)
            with pause_nodes(cluster, [2]), cut_power(cluster, [3]):
                pass
        with pause_nodes(cluster, [3]):
            with stall_disks(cluster, [1]), kill_nodes(cluster, [2]):
                pass
            load.wait_for_progress(RECORDS_PER_SECOND)
        with cut_power(cluster, cluster.node_ids):
            pass
        load.wait_for_progress(RECORDS_PER_SECOND)
        cluster.wait_until_recovered()
        report = load.finish_and_check()
    assert report["check"]["verified_count"] == report["check"]["sent_count"]
    cluster.verify_replicas()
