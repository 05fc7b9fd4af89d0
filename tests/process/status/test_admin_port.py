"""The HTTP server: health checks, metrics, alert rules and limits."""

import contextlib
import json
import re
import socket

import pytest

from harness.admin_http import read_metrics, send_request
from harness.commands import SOURCE_DIRECTORY, run_command, wait_until

PROMTOOL = SOURCE_DIRECTORY / "build/tools/promtool"
ALERT_RULES = SOURCE_DIRECTORY / "packaging/alerts.yml"
JSON_HEADERS = {"Content-Type": "application/json"}


def test_node_without_quorum_is_live_but_not_ready(cluster):
    address = cluster.get_admin_address(1)
    assert send_request(address, "GET", "/health/ready")[0] == 200
    cluster.run_dev("kill", 2, 3)
    wait_until(lambda: send_request(address, "GET", "/health/ready")[0] == 503, "unreadiness")
    assert send_request(address, "GET", "/health/live")[0] == 200
    wait_until(lambda: read_metrics(address)["vrlog_control_connected"] == 0, "the metric")


def test_metrics_count_appends_and_have_bounded_labels(shared_cluster):
    addresses = shared_cluster.admin.split(",")
    initial_names = set().union(*map(read_metrics, addresses))
    shared_cluster.create_topic("measured", 30)
    shared_cluster.produce_lines("measured", [f"{index}:a" for index in range(500)],
                                 "--key-separator=:")
    metrics = list(map(read_metrics, addresses))
    assert sum(samples["vrlog_appended_records_total"] for samples in metrics) == 500
    assert sum(samples["vrlog_append_latency_seconds_count"] for samples in metrics) >= 30
    assert sum(samples.get("vrlog_cluster_groups", 0) for samples in metrics) == 31
    assert {name for name in set().union(*metrics)
            if not name.endswith('{topic="measured"}')} == initial_names
    for address in addresses:
        _, text = send_request(address, "GET", "/metrics")
        run_command(PROMTOOL, "check", "metrics", input_text=text)


def test_alert_rules_pass_their_unit_tests():
    run_command(PROMTOOL, "check", "rules", ALERT_RULES)
    for name in ("alerts_test.yml", "upgrade_alert_test.yml"):
        run_command(PROMTOOL, "test", "rules", SOURCE_DIRECTORY / "tests/process/status" / name)


def test_every_alert_has_its_metrics_and_a_runbook_entry(shared_cluster):
    rules = ALERT_RULES.read_text()
    samples = set().union(*map(read_metrics, shared_cluster.admin.split(",")))
    names = {sample.split("{")[0] for sample in samples}
    missing = set(re.findall(r"vrlog_\w+\b(?!\*)", rules)) - names
    # test_security.py covers the metric that only a node with TLS has, and test_top.py the lag.
    assert missing == {"vrlog_certificate_expiry_timestamp_seconds",
                       "vrlog_consumer_group_lag_records"}
    runbook = (SOURCE_DIRECTORY / "docs/operating/operations.md").read_text()
    assert set(re.findall(r"alert: (\w+)", rules)) == set(re.findall(r"`(Vrlog\w+)`", runbook))


@pytest.mark.parametrize("method, path, options, expected_status", [
    ("POST", "/v1/upgrade.pause", {"headers": {"Content-Type": "text/plain"}}, 403),
    ("POST", "/v1/upgrade.pause", {"headers": {**JSON_HEADERS, "Origin": "null"}}, 403),
    ("GET", "/v1/upgrade.pause", {}, 403),
    ("OPTIONS", "/v1/upgrade.pause", {}, 403),
    ("GET", "/v1/cluster.status", {"headers": {"Host": "rebound.example"}}, 403),
    ("POST", "/v1/upgrade.pause", {"headers": JSON_HEADERS, "body": "{"}, 400),
    ("POST", "/v1/topic.create", {"headers": JSON_HEADERS, "body": '{"name": 1}'}, 400),
    ("POST", "/v1/upgrade.pause", {"headers": {**JSON_HEADERS, "Content-Length": "9999999"}}, 413),
    ("GET", "/../node.toml", {}, 404),
])
def test_invalid_request_changes_nothing(shared_cluster, method, path, options, expected_status):
    address = shared_cluster.get_admin_address(1)
    assert send_request(address, method, path, **options)[0] == expected_status
    assert not json.loads(send_request(address, "GET", "/v1/upgrade.status")[1])["is_paused"]


def test_idle_connections_do_not_exclude_an_operator(shared_cluster):
    address = ("127.0.0.1", shared_cluster.get_kafka_port(1) + 2)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(address, timeout=60))
                       for _ in range(400)]
        assert shared_cluster.query_admin("node", "status", node_id=1)["node_id"] == 1
        assert connections[0].recv(1) == b""
