"""Each denied change is logged as denied."""

import pytest
from kafka.protocol.metadata import MetadataRequest
from kafka.protocol.types import Array, Int16, Int32, String

from harness.admin_http import create_tls_context
from harness.commands import VRLOG, run_command
from harness.faults.cluster import call_operation
from harness.faults.node_client import define_request
from harness.faults.record_deletions import make_topic_array
from harness.faults.security import set_password
from harness.scenarios.audit_log import find_log_lines
from harness.scenarios.cluster_setups import start_secure_node
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(303)

TOPIC_AUTHORIZATION_FAILED = 29
OffsetDeleteRequest = define_request(
    47, 0, {"group": String(), "topics": Array(("name", String()), ("partitions", Array(Int32)))},
    {"error_code": Int16, "throttle_time_ms": Int32, "topics": make_topic_array(("error", Int16))})


def test_denied_admin_request_is_logged(start_fault_cluster):
    cluster = start_secure_node(start_fault_cluster)
    directory = cluster.tls_directory
    run_command(VRLOG, "cert", "monitor", "--dir", directory)
    context = create_tls_context(directory / "ca.crt", directory / "monitor.crt")
    response = call_operation(cluster.get_admin_address(1), context, "topic.delete",
                              name="events")
    assert response["error"]["code"] == "permission_denied"
    lines = find_log_lines(cluster, "topic.delete")
    with check_symptom():
        assert lines


def test_denied_offset_deletion_is_not_logged_as_ok(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_password(cluster, "limited")
    cluster.run_admin("user", "grant", "limited", "administer", "--resource", "group",
                      "--name", "group")
    connect_client(cluster, 1).commit_offsets("group", {0: 0})
    response = connect_client(cluster, 1, "limited").call_api(
        OffsetDeleteRequest("group", [("events", [0])]))
    assert response.topics == [("events", [(0, TOPIC_AUTHORIZATION_FAILED)])]
    lines = find_log_lines(cluster, "operation=OffsetDelete")
    with check_symptom():
        assert any("result=ok" not in line for line in lines)


def test_denied_automatic_creation_is_logged(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_password(cluster, "limited")
    cluster.run_admin("user", "grant", "limited", "write", "--name", "automatic")
    cluster.run_admin("cluster", "alter", "--config", "auto.create.topics.enable=true")
    connect_client(cluster, 1, "limited").call_api(MetadataRequest[1](["automatic"]))
    lines = find_log_lines(cluster, "event=kafka_change", '"automatic"')
    with check_symptom():
        assert lines
