"""`vrlog partition salvage` for a partition that has lost its majority."""

from harness.commands import run_command, wait_until
from harness.filler import make_filler_lines

BLOCK_MARKER = b"\xd7vr3"
LINES = make_filler_lines(20_000, 107)


def describe_partition(cluster):
    return cluster.list_partitions("events")[0]


def make_salvage_arguments(target_cluster):
    return ("partition", "salvage", "events", 0, "--to", "saved",
            "--bootstrap", target_cluster.bootstrap)


def dump_records(cluster, topic):
    return run_command("kcat", "-C", "-e", "-b", cluster.bootstrap, "-t", topic,
                       "-f", "%o %T %K %k %h %S %s\n").stdout


def test_copies_records_and_seals_partition(start_cluster):
    cluster = start_cluster(5, "--racks=5")
    cluster.create_topic("events", config={"retention.ms": "90d"})
    cluster.produce_lines("events", LINES)
    run_command("kcat", "-P", "-b", cluster.bootstrap, "-t", "events", "-K:", "-Z", "-z", "lz4",
                "-H", "origin=truck", input_text="key:value\ntombstone:\n")
    expected_records = dump_records(cluster, "events")
    arguments = make_salvage_arguments(cluster)
    assert "majority" in cluster.run_admin(*arguments, expected_status=1).stderr

    partition = describe_partition(cluster)
    assert not partition["is_sealed"]
    lost_nodes = sorted(set(partition["replicas"]) - {partition["leader"]})
    cluster.run_dev("kill", *lost_nodes)
    wait_until(lambda: describe_partition(cluster)["health"] == "unavailable", "loss of quorum")
    report = cluster.query_admin(*arguments)
    assert (report["unreachable_nodes"], report["missing_ranges"]) == (lost_nodes, [])
    assert report["is_sealed"]
    assert dump_records(cluster, "saved") == expected_records
    assert cluster.query_admin("topic", "describe", "saved")["config"] == {
        "retention.ms": "7776000000"}
    assert "unused" in cluster.run_admin(*arguments, expected_status=1).stderr

    cluster.run_dev("start", *lost_nodes)
    wait_until(lambda: describe_partition(cluster)["health"] == "healthy", "return of quorum")
    result = cluster.run_client("produce", "events", input_text="late\n", expected_status=1)
    assert "policy" in result.stderr.lower()
    assert dump_records(cluster, "events") == expected_records


def test_copies_unapplied_entries_to_another_cluster(start_cluster):
    cluster, target_cluster = start_cluster(), start_cluster(1)
    cluster.create_topic("events")
    cluster.produce_lines("events", LINES[:100])
    cluster.run_admin("cluster", "verify")
    cluster.run_dev("kill", 1, 2, 3)
    cluster.run_dev("start", 2)
    report = cluster.query_admin(*make_salvage_arguments(target_cluster))
    assert (report["surviving_nodes"], report["is_sealed"]) == ([2], False)
    assert report["unsealed_nodes"] == [1, 3]
    assert target_cluster.consume_lines("saved") == LINES[:100]

    # Only the durable record of the survivor holds the seal.
    cluster.run_dev("kill", 2)
    cluster.run_dev("start", 2, 3)
    result = cluster.run_client("produce", "events", input_text="late\n", expected_status=1)
    assert "policy" in result.stderr.lower()


def test_omits_records_deleted_inside_a_batch(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic("events", replica_count=1)
    cluster.produce_lines("events", LINES[:3])
    cluster.run_client("partition", "delete-records", "events", 0, "--before=1")
    report = cluster.query_admin(*make_salvage_arguments(cluster), "--force")
    assert (report["start_offset"], report["missing_ranges"]) == (1, [])
    assert cluster.consume_lines("saved") == LINES[1:3]


def test_reports_damaged_range(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic("events", replica_count=1, config={"segment.bytes": "1MiB"})
    cluster.produce_lines("events", LINES)
    data_directory = cluster.get_data_directory(1)
    wait_until(lambda: len(list(data_directory.rglob("*.segment"))) > 1, "a sealed segment")
    cluster.run_dev("stop", 1)
    with min(data_directory.rglob("*.segment")).open("r+b") as segment:
        # More than the parity of one block corrects.
        segment.seek(segment.read(500_000).rindex(BLOCK_MARKER) + 100)
        segment.write(b"damage" * 1000)
    cluster.run_dev("start", 1)
    cluster.produce_lines("events", ["last"])
    report = cluster.query_admin(*make_salvage_arguments(cluster), "--force")
    (missing,) = report["missing_ranges"]
    assert 0 < missing["end_offset"] - missing["start_offset"] < 2500
    assert cluster.consume_lines("saved") == [
        *LINES[:missing["start_offset"]], *LINES[missing["end_offset"]:], "last"]
