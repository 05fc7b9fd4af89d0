"""librdkafka's mock brokers, which replicate and sync nothing. They show a client's own cost."""

import ctypes
from pathlib import Path

from suite.cluster import NODE_IDS, Cluster, System
from suite.processes import BenchmarkError

PRODUCER_TYPE = 0
ERROR_SIZE = 512


class MockCluster(Cluster):
    """The brokers are one thread of this process."""

    driver = "rdkafka"

    def __init__(self, system: System, directory: Path, base_port: int, cpus_per_node: int,
                 node_count: int = len(NODE_IDS)) -> None:
        super().__init__(system, directory, base_port, cpus_per_node, node_count)
        self.library = ctypes.CDLL("librdkafka.so.1")
        for name in ("rd_kafka_new", "rd_kafka_mock_cluster_new"):
            getattr(self.library, name).restype = ctypes.c_void_p
        self.library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        self.handle = ctypes.c_void_p()
        self.brokers = ctypes.c_void_p()

    def get_addresses(self, port_offset: int = 0) -> str:
        return str(self.library.rd_kafka_mock_cluster_bootstraps(self.brokers).decode())

    def start_nodes(self) -> None:
        error = ctypes.create_string_buffer(ERROR_SIZE)
        self.handle.value = self.library.rd_kafka_new(PRODUCER_TYPE, None, error, ERROR_SIZE)
        if not self.handle:
            raise BenchmarkError(f"rd_kafka_new failed: {error.value.decode()}")
        self.brokers.value = self.library.rd_kafka_mock_cluster_new(self.handle, len(self.node_ids))
        if not self.brokers:
            raise BenchmarkError("rd_kafka_mock_cluster_new failed")

    def stop_nodes(self) -> None:
        if self.brokers:
            self.library.rd_kafka_mock_cluster_destroy(self.brokers)
        if self.handle:
            self.library.rd_kafka_destroy(self.handle)
        self.handle.value = self.brokers.value = None

    def list_pids(self) -> list[int]:
        return []

    def create_topic(self, name: str, partition_count: int) -> None:
        if error_code := self.library.rd_kafka_mock_topic_create(
                self.brokers, name.encode(), partition_count, len(self.node_ids)):
            raise BenchmarkError(f"rd_kafka_mock_topic_create failed with error_code={error_code}")
