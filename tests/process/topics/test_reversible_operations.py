"""Each operation that deletes records can be undone, and readiness paces restarts."""

import json

import kafka
from harness.admin_http import send_request
from harness.commands import run_command, wait_until
from harness.filler import make_filler_lines

LINES = list("abcde")


def test_undelete_restores_records_and_committed_offsets(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("orders")
    cluster.produce_lines("orders", LINES)
    consume_command = ("kcat", "-b", cluster.bootstrap, "-Xauto.offset.reset=earliest", "-c2",
                       "-G", "workers", "orders")
    assert run_command(*consume_command).stdout == "a\nb\n"
    kafka.KafkaAdminClient(bootstrap_servers=cluster.bootstrap).delete_topics(["orders"])
    wait_until(lambda: "orders" not in run_command("kcat", "-L", "-b", cluster.bootstrap).stdout,
               "Metadata without the topic")
    assert "orders" not in cluster.run_admin("topic", "list").stdout
    assert "@deleted:orders:" in cluster.run_admin("topic", "list", "--deleted").stdout

    cluster.run_admin("topic", "undelete", "orders")
    assert cluster.consume_lines("orders") == LINES
    assert run_command(*consume_command).stdout == "c\nd\n"
    cluster.run_admin("topic", "undelete", "orders", expected_status=1)


def test_purge_removes_the_files_of_a_deleted_topic(shared_cluster):
    cluster = shared_cluster
    topic_id = cluster.query_admin("topic", "create", "purged")["topic_id"]

    def list_directories():
        return list(cluster.directory.glob(f"node-*/data/shard-*/{topic_id}-0"))

    wait_until(lambda: len(list_directories()) == 3, "three replicas")
    assert "For 1d" in cluster.run_admin("topic", "delete", "purged").stdout
    cluster.run_admin("topic", "delete", "purged", expected_status=1)
    assert len(list_directories()) == 3
    cluster.run_admin("topic", "delete", "purged", "--purge")
    cluster.run_admin("topic", "undelete", "purged", expected_status=1)
    wait_until(lambda: not list_directories(), "the removal of all replicas")


def test_shorter_retention_prints_its_effect_and_how_to_cancel_it(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("short")
    cluster.produce_lines("short", LINES)
    command = ("topic", "alter", "short", "--config=retention.ms=30")
    assert "would delete 5 records" in cluster.run_admin(*command, "--dry-run").stdout
    assert cluster.query_admin("topic", "describe", "short")["config"] == {}
    output = cluster.run_admin(*command).stdout
    assert "deletes 5 records" in output and "takes effect in 5m" in output
    cluster.run_admin(*output.partition("To cancel it: vrlog")[2].split())
    assert "retention_delay_ms" not in cluster.query_admin("topic", "describe", "short")
    assert cluster.consume_lines("short") == LINES


def test_undelete_records_lowers_the_start_offset(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("trimmed")
    cluster.produce_lines("trimmed", LINES)
    result = cluster.run_client("partition", "delete-records", "trimmed", 0, "--before=4", "--json")
    assert json.loads(result.stdout) == {"start_offset": 4}
    assert cluster.consume_lines("trimmed") == ["e"]
    assert "offset 0" in cluster.run_admin("partition", "undelete-records", "trimmed", 0).stdout
    assert cluster.consume_lines("trimmed") == LINES
    cluster.run_admin("partition", "undelete-records", "trimmed", 0, expected_status=1)


def test_group_reset_prints_the_offsets_that_it_replaces(shared_cluster):
    shared_cluster.create_topic("reset")
    shared_cluster.produce_lines("reset", LINES)
    command = ("group", "reset", "readers", "--topic=reset", "--json")
    shared_cluster.run_client(*command, "--to=3", "--create")
    group = json.loads(shared_cluster.run_client(*command, "--to=latest").stdout)
    assert (group["previous_offsets"][0]["offset"], group["offsets"][0]["offset"]) == (3, 5)


def test_node_is_ready_only_after_its_refill(start_cluster):
    cluster = start_cluster(transfer_rate="2MiB", entry_cache_size="64KiB")
    cluster.create_topic("events", 2)
    cluster.produce_lines("events", make_filler_lines(8000, 1000))
    cluster.wipe_node(3)
    cluster.run_dev("start", 3)
    wait_until(lambda: send_request(cluster.get_admin_address(3), "GET", "/health/ready")[0] == 200,
               "readiness")
    cluster.run_dev("kill", 2)
    for partition in (0, 1):
        cluster.produce_lines("events", ["next"], "--partition", partition)
