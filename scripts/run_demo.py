"""Runs vrlog's main job: appends and reads through a crash and a roll, and verifies the result."""

import contextlib
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import BUILD_DIRECTORY, VRLOG, copy_as_new_build
from harness.load import Load
from harness.ports import reserve_ports

TOPIC = "demo"
PARTITION_COUNT = 24
APPEND_RATE = 7500
NEXT_STEPS = """
To keep a cluster running (Kafka on 127.0.0.1:9092, status page on http://127.0.0.1:9094/):

  build/release/vrlog dev up --dir build/cluster
  build/release/vrlog topic create events --partitions 6 --replicas 3
  echo hello | build/release/vrlog produce events
  build/release/vrlog consume events
  build/release/vrlog dev down --dir build/cluster"""


@contextlib.contextmanager
def report_step(description: str) -> Iterator[None]:
    print(f"{description:<66}", end="", flush=True)
    start_time = time.monotonic()
    yield
    print(f"ok {time.monotonic() - start_time:5.1f} s")


def run_main_job(cluster: Cluster, second_binary: Path) -> Any:
    with report_step("Start 3 nodes"):
        cluster.run_dev("up", "--base-port", cluster.base_port)
    with report_step(f"Create a topic with {PARTITION_COUNT} partitions of 3 replicas"):
        cluster.create_topic(TOPIC, PARTITION_COUNT)
    faults: dict[str, list[str]] = {
        "Kill node 1, which leads a third of the partitions": ["kill", "1"],
        "Restart node 1": ["start", "1"],
        "Roll every node to a second binary": ["roll", "--binary", str(second_binary)],
        "Roll every node back": ["roll", "--binary", str(VRLOG)],
    }
    with Load(cluster, TOPIC, rate=APPEND_RATE) as load:
        with report_step(f"Append {APPEND_RATE:,} records/s from here on, with a consumer tailing"):
            load.wait_for_progress(2 * APPEND_RATE)
        for description, arguments in faults.items():
            with report_step(description):
                cluster.run_dev(*arguments)
                load.wait_for_progress(APPEND_RATE)
        with report_step("Read the topic again and check the clients' history"):
            report = load.finish_and_check()
    with report_step("Compare the stored records of all replicas"):
        cluster.run_admin("cluster", "verify")
    return report


def main() -> int:
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory, reserve_ports(9) as port:
        cluster = Cluster(Path(directory), port)
        second_binary = copy_as_new_build(VRLOG, Path(directory, "vrlog"))
        try:
            total = run_main_job(cluster, second_binary)["total"]
        except AssertionError as error:
            print(f"FAILED\n{error}")
            return 1
        finally:
            cluster.run_dev("kill", *cluster.node_ids, expected_status=None)
    latency = total["append_latency"]
    print(f"\nPASSED: {total['acknowledged_count']:,} appends were acknowledged and read back. "
          "None was lost, repeated, reordered or changed.")
    print(f"Append latency, faults included: p50 {latency['p50_ms']:.2f} ms, "
          f"p99 {latency['p99_ms']:.2f} ms, p99.9 {latency['p999_ms']:.2f} ms. "
          f"Longest stall of a partition: {total['longest_stall_ms']:.0f} ms.")
    print(NEXT_STEPS)
    return 0


if __name__ == "__main__":
    sys.exit(main())
