"""A user without rights obtains no producer ID, and blocks no upgrade."""

import contextlib
import subprocess
import sys

import pytest
from kafka.protocol.admin import AlterConfigsRequest, CreateAclsRequest

from harness.commands import VRLOG
from harness.faults.node_client import InitProducerIdRequest
from harness.faults.security import set_password
from harness.releases.release_binaries import OLDEST_RELEASE
from harness.scenarios.cluster_setups import start_secure_node
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(307)

CLUSTER_AUTHORIZATION_FAILED = 31
TOPIC, BROKER, LITERAL, READ, ALLOW = 2, 4, 3, 3, 3
# Binds the abstract name in argv[1] until its input ends, after running the code in argv[2].
BIND_SCRIPT = """
import socket, sys
address = "\\0" + sys.argv[1]
listener, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
listener.bind(address)
exec(sys.argv[2])
print(flush=True)
sys.stdin.read()
"""
SOCKET_STATES = {"bound": "", "listening": "listener.listen(100)",
                 "backlog_full": "listener.listen(0); client.connect(address)"}


def test_user_without_rights_gets_no_producer_id(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_password(cluster, "nobody")
    client = connect_client(cluster, 1, "nobody")
    response = client.call_api(InitProducerIdRequest(None, 30_000))
    assert response.error_code == CLUSTER_AUTHORIZATION_FAILED


@contextlib.contextmanager
def bind_upgrade_socket_name(cluster, state):
    status = cluster.get_data_directory(1).stat()
    command = [sys.executable, "-c", BIND_SCRIPT, f"vrlog-upgrade-{status.st_dev}-{status.st_ino}",
               SOCKET_STATES[state]]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, user="nobody",
                          cwd="/") as process:
        assert process.stdout.readline()
        yield


@pytest.mark.parametrize("state", SOCKET_STATES)
def test_bound_socket_name_blocks_no_upgrade(start_fault_cluster, state):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_dev("stop", 1)
    with bind_upgrade_socket_name(cluster, state):
        upgrade_node(cluster, 1, VRLOG, timeout=60)
        cluster.start_node(1)
        for _ in range(2):
            previous_pid = cluster.get_pid(1)
            upgrade_node(cluster, 1, VRLOG, timeout=60)
            assert cluster.get_pid(1) != previous_pid


def can_consume(cluster, topic):
    cluster.call_node(1, "cluster.sync_metadata")
    return "value" in cluster.run_client("consume", topic, expected_status=None).stdout


def test_allow_acl_without_sasl_restricts_other_clients(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.create_topic("other", 1, 1)
    for topic in ("events", "other"):
        cluster.produce_lines(topic, ["value"])
    client = connect_client(cluster, 1)
    request = CreateAclsRequest[1]([(TOPIC, "events", LITERAL, "User:ann", "*", READ, ALLOW)])
    assert client.call_api(request).creation_responses[0][0] == 0
    assert not can_consume(cluster, "events") and can_consume(cluster, "other")
    reset = AlterConfigsRequest[0]([(BROKER, "", [("num.partitions", "2")])], False)
    assert client.call_api(reset).resources[0][0] == 0
    cluster.run_admin("user", "grant", "ann", "write", "--prefix", "oth")
    assert not can_consume(cluster, "events") and not can_consume(cluster, "other")
    cluster.call_node(1, "user.grant", name="ANONYMOUS", create_user=True, resource="topic",
                      resource_name="events", rights=["read"])
    assert can_consume(cluster, "events") and not can_consume(cluster, "other")
    cluster.run_admin("cluster", "alter", "--config", "acl.restrict.anonymous=false")
    assert can_consume(cluster, "other")


def test_roll_and_finalize_lock_out_no_client(start_cluster):
    cluster = start_cluster(1, "--binary", OLDEST_RELEASE)
    cluster.create_topic("orders", 1, 1)
    cluster.produce_lines("orders", ["value"])
    set_password(cluster, "ann")
    cluster.run_admin("user", "grant", "ann", "read", "--name", "orders")
    cluster.run_dev("roll", "--binary", VRLOG)
    cluster.run_admin("upgrade", "finalize")
    assert cluster.consume_lines("orders") == ["value"]
