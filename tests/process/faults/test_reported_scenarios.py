"""Failures that operators of other replicated logs have reported."""

import itertools
import random
import re
import subprocess
import time

from harness.admin_http import send_request
from harness.commands import VRLOG, wait_until
from harness.faults import damage, node_faults
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.produce_connection import ProduceConnection
from harness.faults.workload import Workload
from harness.filler import make_filler_lines


def append_batch(cluster, node_id, sequence):
    """Returns the offsets of an idempotent batch, or None after a retriable error."""
    with ProduceConnection(cluster, node_id) as connection:
        connection.send_record(b"", b"%d" % sequence, producer_id=1, sequence=sequence)
        error, offset = connection.read_result()
    assert error in (0, 6, 7), f"error={error} is not retriable"
    return None if error else [offset]


def append_with_retries(cluster, node_id, sequence):
    return wait_until(lambda: append_batch(cluster, node_id, sequence), "an append")[0]


def test_retry_after_a_lost_reply_returns_the_original_offset(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    for sequence in range(4):
        primary = cluster.get_primary("events")
        with ProduceConnection(cluster, primary) as connection:
            connection.send_record(b"", b"%d" % sequence, producer_id=1, sequence=sequence)
            connection.reader.peek()
        with node_faults.cut_power(cluster, cluster.node_ids if sequence % 2 else [primary]):
            pass
        for offset in range(sequence + 1):
            assert append_with_retries(cluster, primary % 3 + 1, sequence=offset) == offset
    assert cluster.consume_lines("events") == ["0", "1", "2", "3"]


def test_successor_of_a_batch_that_timed_out_elsewhere_gets_no_sequence_error(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, request_hold_timeout="500ms")
    assert append_with_retries(cluster, 1, 0) == 0
    with node_faults.kill_nodes(cluster, [2, 3]):
        assert append_batch(cluster, 1, 1) is None
        cluster.run_dev("kill", 1)
    wait_until(lambda: cluster.has_primary([2, 3], "events"), "a failover")
    assert append_with_retries(cluster, 2, 0) == 0
    assert append_batch(cluster, 2, 2) is None
    assert [append_with_retries(cluster, 2, sequence) for sequence in (1, 2)] == [1, 2]


def test_emptied_partition_keeps_its_offsets_through_power_loss(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, config={"retention.ms": 100},
                                  disk_size=DISK_SIZE)
    for sequence in range(4):
        assert append_with_retries(cluster, 1, sequence) == sequence
        wait_until(lambda: cluster.list_replicas(1, "events")[0]["start_offset"] > sequence,
                   "retention")
        with node_faults.cut_power(cluster, cluster.node_ids):
            pass


def test_new_segment_keeps_its_offsets_through_power_loss(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, config={"segment.bytes": "1KiB"},
                                  disk_size=DISK_SIZE)
    # Each record starts a segment.
    lines = [f"{index:01024}" for index in range(4)]
    for line in lines:
        cluster.produce_lines("events", [line])
        with node_faults.cut_power(cluster, cluster.node_ids):
            pass
    assert cluster.consume_lines("events") == lines
    assert append_with_retries(cluster, 1, 0) == len(lines)


def test_damaged_minority_that_is_made_to_lead_loses_nothing(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 5, {"segment.bytes": "256KiB"}, checkpoint_interval="200ms")
    lines = [f"{index:0100}" for index in range(10_000)]
    cluster.produce_lines("events", lines)
    for node_ids, kinds in [([5, 4, 3, 2, 1], ["checkpoint_bits", "metadata_bits"]),
                            ([2, 1, 3, 4, 5], ["segment_bits"])]:
        directories = [cluster.get_data_directory(node_id) for node_id in node_ids[:2]]
        pattern = damage.DAMAGE_KINDS[kinds[0]][0]
        wait_until(lambda: all(any(path.glob(pattern)) for path in directories), pattern)
        with node_faults.stop_nodes(cluster, node_ids[:2]):
            for directory, kind in itertools.product(directories, kinds):
                assert damage.damage_directory(directory, kind, random.Random(1)) > 0
        node_list = ",".join(map(str, node_ids))
        cluster.run_admin("partition", "move", "events", 0, "--nodes", node_list)
        cluster.run_admin("cluster", "set-control-nodes", "--control-nodes", node_list, "--force")
        wait_until(lambda: cluster.has_primary(node_ids[:1], "events")
                   and cluster.has_primary(node_ids[:1], "__control"), "leadership of the node")
        assert cluster.consume_lines("events") == lines
        cluster.wait_until_recovered()
        cluster.run_admin("cluster", "verify")


def test_boot_reads_no_retained_data_and_survives_interruptions(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, shard_count=1)
    lines = make_filler_lines(100_000, 1000)
    cluster.produce_lines("events", lines)
    cluster.run_admin("cluster", "verify")
    cluster.run_dev("kill", *cluster.node_ids)
    command = [VRLOG, "node", "start", "--config", cluster.get_node_directory(1) / "node.toml",
               "--scrub-interval=1h"]
    for milliseconds in range(2, 60, 4):
        with subprocess.Popen(command) as process:
            time.sleep(milliseconds / 1000)
            process.kill()
    trace_prefix = cluster.directory / "trace"
    tracer = ["strace", "--daemonize", "--follow-forks", "--output-separately", "--decode-fds=path",
              "--string-limit=0", "--trace=read,readv,pread64,preadv,preadv2", "-o", trace_prefix]
    with subprocess.Popen(tracer + command) as process:
        try:
            wait_until(lambda: cluster.get_pid(1) == process.pid, "the boot")
            reads = [(path, int(size)) for trace in cluster.directory.glob("trace.*")
                     for path, size in re.findall(r"<(.*?)>.* = (\d+)", trace.read_text())]
            assert send_request(cluster.get_admin_address(1), "GET", "/health/live")[0] == 200
        finally:
            process.kill()
    # A boot also reads the witnesses that other nodes have left on this machine.
    read_size = sum(size for path, size in reads if not path.endswith(".region"))
    assert 0 < read_size < 24 << 20, "twice wal_size, and a quarter of the retained data"
    assert any(path.endswith("/wal") for path, _ in reads)
    cluster.start_nodes([1, 2])
    assert cluster.consume_lines("events") == lines


def test_returning_node_is_throttled_blocks_restarts_and_regains_its_primaries(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=24, shard_count=1, transfer_rate="2MiB")
    with Workload(cluster) as workload:
        cluster.create_topic("backlog", 3)
        cluster.run_dev("kill", 3)
        cluster.produce_lines("backlog", make_filler_lines(20_000, 1024))
        start_time = time.monotonic()
        cluster.start_node(3)

        def get_backlog_size():
            return 20_000 - sum(replica["end_offset"]
                                for replica in cluster.list_replicas(3, "backlog"))

        workload.wait_for_progress()
        cluster.run_admin("node", "drain", 1)
        assert get_backlog_size() == 0, "node 1 got a permit before node 3 had caught up"
        assert time.monotonic() - start_time > 5, "20 MiB were copied above transfer_rate"
        cluster.run_admin("node", "undrain", 1)
        wait_until(lambda: all(node["primary_count"] == node["preferred_primary_count"]
                               for node in cluster.call_node(1, "cluster.status")["nodes"]),
                   "the preferred primaries")
