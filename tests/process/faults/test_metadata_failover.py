"""The leaders that Metadata names while a node exits and returns.

tests/scenarios/metadata_failover_test.cpp checks the time limits on a simulated clock.
"""

import os
import signal
import socket
import time
from pathlib import Path

from kafka.protocol.metadata import MetadataRequest

from harness.commands import wait_until
from harness.kafka_requests import read_response, write_request

REQUEST = MetadataRequest[1](["events"])
PROBE_TIMEOUT_S = 0.1
SHARD_CACHE_LIFETIME_S = 0.2


def connect_to_node(cluster, node_id):
    return socket.create_connection(("127.0.0.1", cluster.get_kafka_port(node_id)), timeout=30)


def read_leader(connection):
    (topic,) = read_response(connection, REQUEST).to_object()["topics"]
    return topic["partitions"][0]["leader"]


def query_leader(connection):
    write_request(connection, REQUEST)
    return read_leader(connection)


def query_leader_once(cluster, node_id):
    with connect_to_node(cluster, node_id) as connection:
        return query_leader(connection)


def is_stopped(pid):
    return all("(stopped)" in path.read_text()
               for path in Path(f"/proc/{pid}").glob("task/*/status"))


def create_partition(cluster):
    """Returns the IDs of its leader and of another node."""
    cluster.create_topic("events")
    cluster.produce_lines("events", ["record"])
    cluster.run_admin("cluster", "verify")
    leader = cluster.list_partitions("events")[0]["leader"]
    return leader, leader % 3 + 1


def test_request_that_precedes_the_reset_waits_for_it(cluster):
    leader, backup = create_partition(cluster)
    pid = cluster.get_pid(leader)
    with connect_to_node(cluster, backup) as connection:
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: is_stopped(pid), "every thread to stop")
        start_time = time.monotonic()
        write_request(connection, REQUEST)
        time.sleep(0.01)
        os.kill(pid, signal.SIGKILL)
        assert (read_leader(connection) != leader
                or time.monotonic() - start_time >= PROBE_TIMEOUT_S)


def test_first_request_after_a_restart_names_the_leader(start_cluster):
    cluster = start_cluster(primary_return_delay="100ms")
    leader, backup = create_partition(cluster)
    assert query_leader_once(cluster, backup) == leader
    cluster.run_dev("kill", leader)
    wait_until(lambda: "event=peer_unreachable" in cluster.read_log(backup), "a refused connection")
    cluster.run_dev("start", leader)
    wait_until(lambda: query_leader_once(cluster, backup) == leader, "the primary's return")
    time.sleep(2 * SHARD_CACHE_LIFETIME_S)
    assert [query_leader_once(cluster, backup) for _ in range(4)] == [leader] * 4
