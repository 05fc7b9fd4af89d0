"""A reset to a timestamp skips no newer record, also of those that are appended meanwhile."""

import datetime
import json
import random
import time

import pytest
from confluent_kafka import Producer

from harness.faults.background import repeat_in_background

pytestmark = pytest.mark.bug(146)

PARTITION_COUNT = 64


def test_reset_under_load_skips_no_newer_record(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic("events", PARTITION_COUNT, 1)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "linger.ms": 0,
                         "socket.nagle.disable": True})
    producer.produce("events", "first")
    assert producer.flush(60) == 0
    resets = []
    with repeat_in_background(lambda: producer.produce(
            "events", "value", partition=random.randrange(PARTITION_COUNT)), 0.0005):
        for _ in range(30):
            timestamp = int(time.time() * 1000)
            seconds = datetime.datetime.fromtimestamp(timestamp // 1000, datetime.UTC)
            text = f"{seconds:%Y-%m-%dT%H:%M:%S}.{timestamp % 1000:03}Z"
            result = cluster.run_client("group", "reset", "billing", "--create", "--topic=events",
                                        "--to", text, "--json")
            resets.append((timestamp, {row["partition"]: row["offset"]
                                       for row in json.loads(result.stdout)["offsets"]}))
    assert producer.flush(60) == 0
    records = [json.loads(line) for line in cluster.consume_lines("events", "--json")]
    assert len(records) > 1
    for timestamp, offsets in resets:
        assert not [record for record in records if record["timestamp"] >= timestamp
                    and record["offset"] < offsets[record["partition"]]]
