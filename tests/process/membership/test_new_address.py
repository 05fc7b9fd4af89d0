"""Nodes that return under their names with new IP addresses, and the probes that pace them."""

import socket
import subprocess

import pytest

from harness.admin_http import send_request
from harness.commands import VRLOG, run_command, wait_until
from harness.faults.namespace_cluster import run_namespace_cluster
from harness.faults.pod_cluster import PodCluster


@pytest.fixture
def pods(tmp_path):
    settings = {"profile": "small", "client_address_ttl": "3s", "primary_return_delay": "0s"}
    with run_namespace_cluster(tmp_path, 3, settings, cluster_type=PodCluster) as cluster:
        cluster.create_topic("events", 3)
        # A node records its address once it has had a client.
        for node_id in cluster.node_ids:
            socket.create_connection(cluster.get_kafka_address(node_id).split(":")).close()
        for node_id in cluster.node_ids:
            wait_until((cluster.get_data_directory(node_id) / "client-address").exists, "the file")
        yield cluster


def list_leaders(cluster):
    return {partition["leader"] for partition in cluster.list_partitions("events")}


def test_node_leads_only_after_its_name_resolves_and_client_caches_expire(pods):
    def get_blocker():
        return pods.call_node(3, "node.status")["restart_blocker"]

    config_path = pods.get_node_directory(3) / "node.toml"
    config_path.write_text(config_path.read_text().replace("kafka_listen", "kafka_advertised")
                           .replace('vrlog-3.test:9098', 'clients-3.test:9098')
                           + 'kafka_listen_address = "0.0.0.0:9098"\n')
    record_path = pods.get_data_directory(3) / "client-address"
    previous_address = pods.get_ip_address(3)
    pods.run_admin("node", "drain", 3)
    with pods.replace_pod(3):
        # Only the name that clients use lags behind.
        record_path.write_text(record_path.read_text().replace("vrlog-3", "clients-3"))
        pods.other_names["clients-3.test"] = previous_address
    wait_until(lambda: "until clients-3.test resolves" in get_blocker(), "the node to catch up")
    assert pods.passes_probe(3, "serving") and not pods.passes_probe(3)
    result = pods.run_admin("node", "drain", 2, "--timeout=2s", expected_status=1)
    assert "node 3 holds a restart permit" in result.stderr
    assert 3 not in list_leaders(pods)

    pods.other_names["clients-3.test"] = pods.get_ip_address(3)
    pods.publish_names()
    wait_until(lambda: "client_address_ttl=3s" in get_blocker(), "the lookup")
    pods.wait_until_ready(3)
    wait_until(lambda: 3 in list_leaders(pods), "the return of a primary")


def test_cluster_serves_at_once_when_every_address_is_new(pods):
    pods.produce_lines("events", ["a"])
    for node_id in pods.node_ids:
        path = pods.get_node_directory(node_id) / "node.toml"
        path.write_text(path.read_text().replace('"3s"', '"1h"'))
    pods.run_dev("kill", *pods.node_ids)
    for node_id in pods.node_ids:
        pods.delete_pod(node_id)
    pods.start_nodes(pods.node_ids)
    pods.produce_lines("events", ["b"])
    assert sorted(pods.consume_lines("events")) == ["a", "b"]
    assert not any(map(pods.passes_probe, pods.node_ids))


def test_restart_on_the_same_address_does_not_wait(pods):
    pods.run_dev("stop", 3)
    pods.start_node(3)
    pods.wait_until_ready(3)
    assert "new_address" not in pods.read_log(3)


def test_survivors_serve_but_are_not_ready(start_cluster):
    def get_statuses(probe, *node_ids):
        return {send_request(cluster.get_admin_address(node_id), "GET", f"/health/{probe}")[0]
                for node_id in node_ids}

    cluster = start_cluster(3)
    cluster.create_topic("events")
    wait_until(lambda: get_statuses("ready", 1, 2, 3) == {200}, "readiness")
    cluster.run_admin("node", "drain", 3)
    wait_until(lambda: get_statuses("ready", 1, 2) == {503}, "the permit to count")
    cluster.run_admin("node", "undrain", 3)
    wait_until(lambda: get_statuses("ready", 1, 2, 3) == {200}, "readiness")
    cluster.run_dev("kill", 3)
    wait_until(lambda: get_statuses("ready", 1, 2) == {503}, "the failure to count")
    wait_until(lambda: get_statuses("serving", 1, 2) == {200}, "the survivors to serve")
    cluster.run_dev("kill", 2)
    wait_until(lambda: get_statuses("serving", 1) == {503}, "the loss of the majority")


@pytest.mark.parametrize("host_name, variable, flag, expected_text", [
    ("log-12.example.com", None, "hostname", '"node_id": "12"'),
    ("log7", "hostname", None, '"node_id": "7"'),
    ("log-0", None, "hostname", "spec.ordinals.start"),
    ("log.zone1", None, "hostname", "must end in a number"),
    ("log-1", "5", None, '"node_id": "5"'),
    ("log-1", "5", "6", '"node_id": "6"'),
    ("log-1", "five", None, "VRLOG_NODE_ID: node_id")])
def test_node_id_from_the_environment_or_the_host_name(tmp_path, host_name, variable, flag,
                                                       expected_text):
    result = run_command(
        "unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name, "env",
        *([f"VRLOG_NODE_ID={variable}"] if variable else []), VRLOG, "node", "config", "--json",
        "--data-directory", tmp_path, *(["--node-id", flag] if flag else []), expected_status=None)
    assert expected_text in result.stdout + result.stderr


def test_init_if_needed_waits_for_the_nodes_and_can_be_repeated(start_cluster):
    cluster = start_cluster(3)
    for node_id in cluster.node_ids:
        cluster.wipe_node(node_id)
    command = [VRLOG, "cluster", "init", "--if-needed", "--admin", cluster.admin]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as job:
        cluster.run_dev("start", *cluster.node_ids)
        assert "Created cluster" in job.communicate()[0]
    assert cluster.query_admin("cluster", "init", "--if-needed") == {"was_created": False}
    cluster.run_admin("cluster", "init", expected_status=1)
