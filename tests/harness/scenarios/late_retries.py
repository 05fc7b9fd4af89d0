"""Repeats an idempotent batch after its producer and others have appended more."""

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.symptoms import check_symptom


def append_mebibytes(cluster, size_mib):
    """A record with a value of 1,015 bytes takes 1 KiB."""
    cluster.produce_lines("events", ["x" * 1015] * (size_mib << 10))


def check_late_retry(cluster, client, distance_mib):
    """The retry, distance_mib from the log's end, must return the original offset."""
    producer_id = client.allocate_producer_id()
    # The producer's state has only the last five of these.
    batches = [make_batch([b"value"], producer_id, sequence) for sequence in range(6)]
    expected_offset = cluster.list_replicas(1, "events")[0]["end_offset"]
    for batch in batches:
        wait_until(lambda: client.append_batch(batch)[0] == 0, "an acknowledged append")
    append_mebibytes(cluster, distance_mib)
    result = client.append_batch(batches[0])
    with check_symptom():
        assert result == (0, expected_offset), f"{result=} {expected_offset=}"
