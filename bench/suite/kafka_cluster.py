"""Apache Kafka in KRaft mode, with a broker and a controller in each process."""

import socket
import struct
import subprocess
from pathlib import Path

from suite.cluster import NODE_IDS, Cluster, System
from suite.processes import capture_output, pin_command, poll_until

CLUSTER_ID = "dnJsb2ctYmVuY2htYXJrcw"
CREATE_TOPICS_KEY = 19
# The oldest version that Kafka 4 accepts.
CREATE_TOPICS_VERSION = 2
REQUEST_TIMEOUT_S = 30
# Those of kafka-server-start.sh and kafka-run-class.sh.
JVM_OPTIONS = ("-Xmx1G", "-Xms1G", "-server", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20",
               "-XX:InitiatingHeapOccupancyPercent=35", "-XX:+ExplicitGCInvokesConcurrent",
               "-XX:MaxInlineLevel=15")


class KafkaCluster(Cluster):
    """system.binary is the directory of the distribution."""

    driver = "kafka"
    # The JVM compiles the broker's code during this time.
    min_warmup_s = 10
    processes: tuple["subprocess.Popen[bytes]", ...] = ()

    @property
    def replica_count(self) -> int:
        return min(len(self.node_ids), len(NODE_IDS))

    def make_java_command(self, *arguments: object) -> tuple[object, ...]:
        return ("java", *JVM_OPTIONS, "-cp", self.system.binary / "libs" / "*", *arguments)

    def write_config(self, node_id: int) -> Path:
        port = self.get_client_port(node_id)
        voters = zip(self.node_ids, self.get_addresses(1).split(","))
        settings = {
            "process.roles": "broker,controller",
            "node.id": node_id,
            "controller.quorum.voters": ",".join(f"{voter}@{address}" for voter, address in voters),
            "controller.listener.names": "CONTROLLER",
            "listeners": f"PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}",
            "log.dirs": self.get_data_directory(node_id),
            "min.insync.replicas": self.replica_count // 2 + 1,
            # All nodes stop together, so none can take over a partition.
            "controlled.shutdown.enable": "false",
            **self.system.settings}
        path = self.get_data_directory(node_id).with_name("server.properties")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        return path

    def start_nodes(self) -> None:
        for node_id in self.node_ids:
            config_path = self.write_config(node_id)
            capture_output(*self.make_java_command(
                "kafka.tools.StorageTool", "format", "--ignore-formatted",
                "--cluster-id", CLUSTER_ID, "--config", config_path))
            command = pin_command(self.get_node_cpus(node_id),
                                  *self.make_java_command("kafka.Kafka", config_path))
            with config_path.with_name("node.log").open("a") as log:
                self.processes += (subprocess.Popen(command, stdout=log, stderr=log),)
        # The controller accepts this many replicas once every broker has registered.
        poll_until(lambda: self.request_topic("probe", 1, len(self.node_ids), is_dry_run=True),
                   "the brokers to register")

    def stop_nodes(self) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.wait()
        self.processes = ()

    def list_pids(self) -> list[int]:
        return [process.pid for process in self.processes]

    def request_topic(self, name: str, partition_count: int, replica_count: int,
                      is_dry_run: bool = False) -> bool:
        """Sends CreateTopics, and returns whether it has succeeded."""
        encoded_name = name.encode()
        request = struct.pack(
            f">hhih ih{len(encoded_name)}sihii i?", CREATE_TOPICS_KEY, CREATE_TOPICS_VERSION, 0, -1,
            1, len(encoded_name), encoded_name, partition_count, replica_count, 0, 0,
            REQUEST_TIMEOUT_S * 1000, is_dry_run)
        # The size, correlation ID, throttle time, topic count and name precede the error code.
        response_format = struct.Struct(f">iiiih{len(encoded_name)}sh")
        try:
            with socket.create_connection(("127.0.0.1", self.base_port),
                                          timeout=2 * REQUEST_TIMEOUT_S) as connection:
                connection.sendall(struct.pack(">i", len(request)) + request)
                with connection.makefile("rb") as response:
                    error_code = response_format.unpack(response.read(response_format.size))[-1]
        except (OSError, struct.error):
            return False
        return bool(error_code == 0)

    def create_topic(self, name: str, partition_count: int) -> None:
        poll_until(lambda: self.request_topic(name, partition_count, self.replica_count),
                   f"the creation of topic {name}")


def list_kafka_systems(directory: Path) -> list[System]:
    return [System("Kafka fsync", KafkaCluster, directory, {"log.flush.interval.messages": "1"}),
            System("Kafka no fsync", KafkaCluster, directory)]
