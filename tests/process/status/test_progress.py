"""The remaining work of refills, rebalances and consumer groups."""

import contextlib
import os
import time

from kafka import KafkaConsumer, KafkaProducer, OffsetAndMetadata, TopicPartition

from harness.admin_http import read_metrics
from harness.commands import wait_until

MIB = 1 << 20
# The tests end long before a transfer of DATA_SIZE at RATE does.
DATA_SIZE = 24 * MIB
RATE = MIB // 4


def fill_topic(cluster):
    cluster.create_topic("events", 8)
    for partition in range(8):
        lines = [os.urandom(25_000).hex() for _ in range(DATA_SIZE // 8 // 50_000)]
        cluster.produce_lines("events", lines, f"--partition={partition}")


def wait_for_decrease(get_progress):
    """Returns the progress once it has an estimate, and its remaining bytes have decreased."""
    def find_progress():
        progress = get_progress()
        return progress if progress and progress["remaining_ms"] else None

    first = wait_until(find_progress, "an estimate")
    return wait_until(
        lambda: (last := find_progress()) and last["remaining_bytes"] < first["remaining_bytes"]
        and last, "a decrease")


def test_refill_shows_what_is_left(start_cluster):
    def get_transfer():
        return cluster.query_admin("cluster", "status")["nodes"][2].get("transfer")

    cluster = start_cluster(3, "--set=profile=small", f"--set=transfer_rate={RATE}B")
    fill_topic(cluster)
    assert get_transfer() is None
    cluster.wipe_node(3)
    cluster.run_dev("start", 3)
    transfer = wait_for_decrease(get_transfer)
    assert 0 < transfer["remaining_bytes"] < DATA_SIZE * 1.1
    wait_until(lambda: "Copying: node 3 lacks" in cluster.run_admin("cluster", "status").stdout,
               "the line of the refill")


def test_rebalance_shows_what_is_left(start_cluster):
    cluster = start_cluster(3, "--set=profile=small", "--racks=4")
    fill_topic(cluster)
    cluster.run_dev("up", "--nodes=4")
    cluster.run_admin("rebalance", "start", f"--rate={RATE}B")
    status = wait_for_decrease(lambda: cluster.query_admin("rebalance", "status"))
    assert status["pending_bytes"] < status["remaining_bytes"] < DATA_SIZE
    wait_until(lambda: " to copy, about " in cluster.run_admin("rebalance", "status").stdout,
               "the line of the estimate")


def test_lag_has_its_topic_and_the_age_of_the_oldest_unread_record(cluster):
    def read_lags():
        return {name.removeprefix("vrlog_consumer_group_topic_lag_"): value
                for address in cluster.admin.split(",")
                for name, value in read_metrics(address).items() if "topic_lag" in name}

    start_time = time.time()
    for topic in ("orders", "idle"):
        cluster.create_topic(topic, 2)
    with contextlib.closing(KafkaProducer(bootstrap_servers=cluster.bootstrap)) as producer:
        # The partition with fewer unread records has the oldest one.
        for partition, age_hours in [(0, 3), (0, 2), (1, 1), (1, 0), (1, -1)]:
            producer.send("orders", b"", partition=partition,
                          timestamp_ms=int((start_time - 3600 * age_hours) * 1000)).get()
    with contextlib.closing(KafkaConsumer(bootstrap_servers=cluster.bootstrap, api_version=(2, 5),
                                          group_id="billing")) as consumer:
        consumer.commit({TopicPartition("orders", 0): OffsetAndMetadata(1, ""),
                         TopicPartition("idle", 0): OffsetAndMetadata(0, "")})
    lags = wait_until(read_lags, "the lags")
    age = lags.pop('seconds{group="billing",topic="orders"}')
    assert 2 * 3600 <= age <= 2 * 3600 + time.time() - start_time + 1
    assert lags == {'records{group="billing",topic="orders"}': 4,
                    'records{group="billing",topic="idle"}': 0,
                    'seconds{group="billing",topic="idle"}': 0}
