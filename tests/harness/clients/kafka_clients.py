"""Runs stock Kafka clients with their default settings, through the programs in drivers/.

Each driver has these commands, and prints one JSON event per line:

  produce_records TOPIC CODEC     Sends each input line, keyed by its first character. Prints
                                  "acknowledged" (partition, offset, value) or "failed".
  consume_records TOPIC GROUP     Prints "assigned" at each rebalance and "consumed" for each
                                  record. At the end of input it commits and leaves the group.
  create_topic TOPIC              Creates it with 2 partitions.
  alter_topic TOPIC               Adds a partition, and sets the retention to one day.
  describe_cluster TOPIC GROUP    Prints "described".
  delete_topic TOPIC
  delete_records TOPIC OFFSET     Of partition 0. Only kafkajs has it.
"""

import functools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import IO, Any, cast

from harness.cluster import Cluster
from harness.commands import run_command, wait_until
from harness.current_librdkafka import LIBRDKAFKA_VERSION, build_current_librdkafka

DRIVER_DIRECTORY = Path(__file__).parent / "drivers"
# An interpreter with other releases of confluent-kafka and kafka-python may be named here.
CLIENT_PYTHON = os.environ.get("VRLOG_CLIENT_PYTHON", sys.executable)
ALL_CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]
# kafkajs includes only gzip. sarama 1.22 sends zstd at a Produce version that forbids it.
CODECS = {"confluent": ALL_CODECS, "confluent-idempotent": ALL_CODECS, "kafka-python": ALL_CODECS,
          "confluent-current": ALL_CODECS, "confluent-current-idempotent": ALL_CODECS,
          "kafkajs": ALL_CODECS[:2], "sarama": ALL_CODECS[:4]}
CLIENTS = list(CODECS)


@functools.cache
def build_driver(client: str, directory: Path) -> list[str | Path]:
    """Returns the command line of a client's driver, which it builds in directory if needed."""
    if client == "kafkajs":
        shutil.copytree(DRIVER_DIRECTORY, directory, dirs_exist_ok=True)
        run_command("npm", "ci", "--ignore-scripts", "--no-audit", "--prefer-offline",
                    cwd=directory)
        return ["node", directory / "kafkajs_driver.js"]
    if client == "sarama":
        run_command("env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "go", "build",
                    "-o", directory / "sarama_driver", DRIVER_DIRECTORY / "sarama_driver.go")
        return [directory / "sarama_driver"]
    if client == "kafka-python":
        return [CLIENT_PYTHON, DRIVER_DIRECTORY / "kafka_python_driver.py"]
    if client.startswith("confluent-current"):
        python = ["env", f"LD_LIBRARY_PATH={build_current_librdkafka()}", sys.executable]
        assert LIBRDKAFKA_VERSION in run_command(
            *python, "-c", "import confluent_kafka; print(confluent_kafka.libversion())").stdout
        return [*python, DRIVER_DIRECTORY / "confluent_driver.py"]
    return [CLIENT_PYTHON, DRIVER_DIRECTORY / "confluent_driver.py"]


class Driver:
    """A running driver and the events that it has printed, each with its monotonic "time"."""

    def __init__(self, command: list[str | Path], environment: dict[str, str]) -> None:
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        text=True, env={**os.environ, **environment})
        self.input = cast(IO[str], self.process.stdin)
        self.events: list[Any] = []
        self.reader = threading.Thread(target=self.read_events, daemon=True)
        self.reader.start()

    def read_events(self) -> None:
        for line in cast(IO[str], self.process.stdout):
            self.events.append({**json.loads(line), "time": time.monotonic()})

    def write_lines(self, lines: Iterable[str]) -> None:
        print(*lines, sep="\n", file=self.input, flush=True)

    def get_events(self, kind: str) -> list[Any]:
        return [event for event in self.events if event["kind"] == kind]

    def get_records(self) -> list[tuple[int, int, str]]:
        """Returns (partition, offset, value) of each acknowledged or consumed record."""
        return [(event["partition"], event["offset"], event["value"]) for event in self.events
                if event["kind"] in ("acknowledged", "consumed")]

    def wait_for_events(self, kind: str, count: int = 1) -> None:
        wait_until(lambda: len(self.get_events(kind)) >= count or not self.reader.is_alive(),
                   f"{count} events of kind={kind}", timeout=120)
        assert len(self.get_events(kind)) >= count, "the driver exited"

    def finish_process(self) -> int:
        """Ends the input, and returns the exit status."""
        self.input.close()
        status = self.process.wait(timeout=180)
        self.reader.join()
        return status

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


def wait_for_topic(cluster: Cluster, topic: str, partition_count: int) -> None:
    """Waits until every node reports partition_count. Metadata spreads asynchronously."""
    def get_partition_count(node_id: int) -> int:
        result = run_command("kcat", "-LJ", "-b", cluster.get_kafka_address(node_id), "-t", topic)
        return len(json.loads(result.stdout)["topics"][0]["partitions"])

    wait_until(lambda: set(map(get_partition_count, cluster.node_ids)) == {partition_count},
               f"partition_count={partition_count} of topic={topic}")


def make_values(indexes: Iterable[int]) -> list[str]:
    """The first character is the key. Its 26 values reach every partition of a small topic."""
    return [f"{chr(ord('a') + index % 26)}-{index}-{'compressible' * 8}" for index in indexes]
