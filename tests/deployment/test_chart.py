"""The Helm chart, rendered by Helm and run in namespaces. `make test-deployment` runs it."""

import contextlib
import signal
import subprocess

import pytest

from harness.commands import run_command, wait_until
from harness.faults.chart_cluster import CHART, HELM, RELEASE, install_chart, render_chart

TLS = "tls.secretName=certificates"
SMALL_NODES = ("settings.profile=small", "settings.client_address_ttl=2s")


@pytest.mark.parametrize("values", [
    [TLS], ["insecure=true", "rack=machine", "witnessHostPath=", "storage.className=local"]])
def test_chart_passes_the_linter_and_selects_only_its_nodes(values):
    run_command(HELM, "lint", "--strict", CHART, *(f"--set={value}" for value in values))
    manifests = render_chart(*values)
    stateful_set = manifests["StatefulSet", RELEASE]["spec"]
    node_labels = stateful_set["template"]["metadata"]["labels"]
    job_labels = manifests["Job", f"{RELEASE}-init-1"]["spec"]["template"]["metadata"]["labels"]
    services = [manifests["Service", name]["spec"]
                for name in (RELEASE, stateful_set["serviceName"])]
    budget = manifests["PodDisruptionBudget", RELEASE]["spec"]
    for selector in (stateful_set["selector"]["matchLabels"], budget["selector"]["matchLabels"],
                     *(service["selector"] for service in services)):
        assert selector.items() <= node_labels.items()
        assert not selector.items() <= job_labels.items()
    # No pod is ready before the others run.
    assert stateful_set["podManagementPolicy"] == "Parallel"
    assert all(service["publishNotReadyAddresses"] for service in services)


@pytest.mark.parametrize("values, expected_text", [
    ([], "tls.secretName"), ([TLS, "replicas=2"], "replicas"), ([TLS, "replica=5"], "replica")])
def test_unsafe_or_misspelled_values_are_refused(values, expected_text):
    assert expected_text in run_command(
        HELM, "template", CHART, *(f"--set={value}" for value in values), expected_status=1).stderr


@pytest.mark.bug(5214)
@pytest.mark.parametrize("key", ["drainTimeoutSeconds", "rack", "storage.size", "image.repository"])
def test_key_without_a_value_is_refused(key):
    result = run_command(HELM, "template", CHART, f"--set={TLS},{key}=null", expected_status=1)
    assert key.split(".")[-1] in result.stderr


@pytest.mark.bug(5214)
def test_secret_name_without_a_value_means_no_tls():
    assert (render_chart("insecure=true", "tls.secretName=null")["StatefulSet", RELEASE]
            == render_chart("insecure=true")["StatefulSet", RELEASE])


@pytest.mark.bug(5215)
def test_replica_count_does_not_change_the_pod_template():
    def render_template(replica_count):
        manifests = render_chart(TLS, f"replicas={replica_count}")
        return manifests["StatefulSet", RELEASE]["spec"]["template"]

    assert render_template(3) == render_template(4) == render_template(7)


def wait_until_ready(cluster, *node_ids):
    for node_id in node_ids:
        wait_until(lambda: cluster.passes_container_probe(node_id, "readinessProbe"),
                   f"the readiness of pod {node_id}")


def initialize_cluster(cluster):
    with cluster.start_job() as job:
        try:
            cluster.start_nodes(cluster.node_ids)
            assert "Created cluster" in job.communicate(timeout=60)[0]
        finally:
            job.kill()
    wait_until_ready(cluster, *cluster.node_ids)


def test_rolling_update_and_cold_start(tmp_path):
    with install_chart(tmp_path, "insecure=true", *SMALL_NODES) as cluster:
        initialize_cluster(cluster)
        with cluster.start_job() as job:
            assert "exists" in job.communicate(timeout=60)[0] and job.returncode == 0
        cluster.create_topic("events", 3)
        lines = []
        for node_id in reversed(cluster.node_ids):
            lines.append(f"before {node_id}")
            cluster.produce_lines("events", lines[-1:])
            assert cluster.start_pre_stop_hook(node_id).wait(60) == 0
            assert cluster.stop_pod(node_id, signal.SIGTERM) == 0
            cluster.start_node(node_id)
            wait_until_ready(cluster, node_id)

        for node_id in cluster.node_ids:
            cluster.stop_pod(node_id, signal.SIGKILL)
        # With their witnesses, two nodes of three serve.
        cluster.start_nodes([1, 2])
        wait_until(lambda: cluster.passes_probe(1, "serving"), "node 1 to serve")
        assert sorted(cluster.consume_lines("events")) == sorted(lines)
        cluster.start_node(3)
        wait_until_ready(cluster, *cluster.node_ids)
        status = cluster.query_admin("cluster", "status")
        assert [node["rack"] for node in status["nodes"]] == ["zone-1", "zone-2", "zone-0"]
        assert not any("witness" in warning for warning in status["warnings"])


def test_no_second_member_stops_while_one_is_down(tmp_path):
    with install_chart(tmp_path, TLS, *SMALL_NODES) as cluster:
        initialize_cluster(cluster)
        cluster.stop_pod(1, signal.SIGKILL)
        wait_until(lambda: not cluster.passes_container_probe(3, "readinessProbe"), "unreadiness")
        assert cluster.passes_container_probe(3, "livenessProbe")
        hook = cluster.start_pre_stop_hook(3)
        wait_until(lambda: cluster.call_node(3, "upgrade.status").get("waiting_nodes"), "the drain")
        assert hook.poll() is None
        cluster.start_node(1)
        assert hook.wait(60) == 0


@pytest.mark.bug(4910)
def test_hook_waits_while_no_name_resolves(tmp_path):
    """The kubelet stops the container after any exit of the hook."""
    with install_chart(tmp_path, "insecure=true", *SMALL_NODES) as cluster:
        initialize_cluster(cluster)
        cluster.stop_pod(1, signal.SIGKILL)
        wait_until(lambda: not cluster.passes_container_probe(3, "readinessProbe"), "unreadiness")
        cluster.hosts_path.write_text("127.0.0.1 localhost\n")
        hook = cluster.start_pre_stop_hook(3)
        with contextlib.suppress(subprocess.TimeoutExpired):
            hook.wait(10)
        assert hook.poll() is None
        cluster.start_node(1)
        assert hook.wait(60) == 0
