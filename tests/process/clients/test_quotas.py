"""Client quotas, set by the command line and applied to librdkafka."""

import time

from confluent_kafka import Producer


def test_quota_throttles_only_its_client_and_survives_restart(start_cluster):
    def produce_records(client_id):
        """Returns the reported throttle times."""
        events, errors = [], []
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "client.id": client_id,
                             "enable.idempotence": True, "batch.num.messages": 1,
                             "throttle_cb": events.append,
                             "on_delivery": lambda error, _: errors.append(error)})
        for _ in range(31):
            producer.produce("events", bytes(10_000))
        assert producer.flush(60) == 0
        assert errors == [None] * 31
        return [event.throttle_time for event in events]

    cluster = start_cluster(1)
    cluster.create_topic("events", replica_count=1)
    cluster.run_admin("quota", "set", "--client-id", "heavy", "--producer-byte-rate", 100_000)
    cluster.run_dev("kill", 1)
    cluster.run_dev("start", 1)
    cluster.wait_until_healthy()
    start_time = time.monotonic()
    assert max(produce_records("heavy")) > 0
    assert time.monotonic() - start_time >= 2
    assert produce_records("light") == []
    cluster.run_admin("quota", "delete", "--client-id", "heavy")
    assert produce_records("heavy") == []


def test_commands_change_single_limits_and_refuse_invalid_ones(start_cluster):
    cluster = start_cluster(1)
    entity = ("--user", "fleet", "--default-client-id")
    cluster.run_admin("quota", "set", *entity, "--consumer-byte-rate=1MiB", "--request-rate=5")
    cluster.run_admin("quota", "set", *entity, "--request-percentage=0.5", "--request-rate=none")
    for arguments, message in (((*entity, "--request-rate=0"), "is not a number in"),
                               ((*entity, "--request-rate=nan"), "neither a number"),
                               (entity, "pass a limit"),
                               ((*entity, "--default-user", "--request-rate=1"), "not both"),
                               (("--request-rate=1",), "a quota needs")):
        assert message in cluster.run_admin("quota", "set", *arguments, expected_status=1).stderr
    cluster.run_admin("quota", "delete", "--user", "fleet", expected_status=1)
    assert cluster.query_admin("quota", "list")["quotas"] == [
        {"user": "fleet", "default_client_id": True,
         "limits": {"consumer_byte_rate": 1 << 20, "request_percentage": 0.5}}]
    assert "1048576" in cluster.run_admin("quota", "list").stdout


def test_quota_blocks_revert_and_needs_format_5(start_cluster):
    cluster = start_cluster(1)
    change = ("quota", "set", "--default-user", "--request-rate=100")
    revert = ("upgrade", "revert", "--format-version", 4)
    cluster.run_admin(*change)
    for version in (6, 5):
        cluster.run_admin("upgrade", "revert", "--format-version", version)
    assert "client quotas" in cluster.run_admin(*revert, expected_status=1).stderr
    cluster.run_admin("quota", "delete", "--default-user")
    cluster.run_admin(*revert)
    assert "upgrade finalize" in cluster.run_admin(*change, expected_status=1).stderr
