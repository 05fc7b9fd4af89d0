"""Idle Kafka connections that fill a node's shards, so that its frontend serves later clients."""

import contextlib
import select
import socket

from harness.cluster import Cluster

CONNECTIONS_PER_SHARD = 64


class IdleConnections:
    def __init__(self, cluster: Cluster, node_id: int, shard_count: int) -> None:
        self.address = (cluster.get_host(node_id), cluster.get_kafka_port(node_id))
        self.target_count = CONNECTIONS_PER_SHARD * shard_count
        self.sockets: dict[int, socket.socket] = {}
        self.poller = select.poll()

    def reopen_connections(self) -> None:
        for descriptor, _ in self.poller.poll(0):
            self.poller.unregister(descriptor)
            self.sockets.pop(descriptor).close()
        with contextlib.suppress(OSError):
            while len(self.sockets) < self.target_count:
                connection = socket.create_connection(self.address, 1)
                self.sockets[connection.fileno()] = connection
                self.poller.register(connection, select.POLLIN)
