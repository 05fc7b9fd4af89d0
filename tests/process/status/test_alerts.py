"""The alert rules, evaluated on the metrics of nodes that are in the outages that they name."""

import json

import pytest

from harness.admin_http import read_metrics
from harness.commands import SOURCE_DIRECTORY, run_command, wait_until
from harness.faults import node_faults
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.produce_connection import ProduceConnection

PROMTOOL = SOURCE_DIRECTORY / "build/tools/promtool"


def scrape_nodes(cluster):
    """Yields each current sample as a series that lasts for an hour."""
    for node_id in cluster.node_ids:
        is_up = cluster.is_running(node_id)
        samples = read_metrics(cluster.get_admin_address(node_id)) if is_up else {}
        for sample, value in {"up": int(is_up), **samples}.items():
            name, _, labels = sample.rstrip("}").partition("{")
            yield {"series": f'{name}{{job="vrlog",instance="{node_id}",{labels}}}',
                   "values": f"{value:f}x60"}


def wait_for_alerts(cluster, *expected_names):
    def has_expected_alerts():
        query = {"expr": 'group by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "1h",
                 "exp_samples": [{"labels": f'{{alertname="Vrlog{name}"}}', "value": 1}
                                 for name in expected_names]}
        path = cluster.directory / "alerts_test.yml"
        path.write_text(json.dumps({
            "rule_files": [str(SOURCE_DIRECTORY / "packaging/alerts.yml")],
            "tests": [{"interval": "1m", "input_series": list(scrape_nodes(cluster)),
                       "promql_expr_test": [query]}]}))
        result = run_command(PROMTOOL, "test", "rules", path, expected_status=None)
        print(result.stderr)
        return result.returncode == 0

    wait_until(has_expected_alerts, f"exactly the alerts {expected_names}")


@pytest.fixture
def cluster(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    wait_for_alerts(cluster)
    return cluster


def test_alerts_follow_the_loss_of_every_node(cluster):
    cluster.run_dev("kill", 3)
    wait_for_alerts(cluster, "NodeDown", "PartitionDegraded")
    cluster.run_dev("kill", 2)
    wait_for_alerts(cluster, "NodeDown", "PartitionUnavailable", "ControlUnavailable")
    cluster.run_dev("kill", 1)
    wait_for_alerts(cluster, "ClusterDown")


def test_full_disks_make_partitions_unavailable(cluster):
    with node_faults.fill_disks(cluster, cluster.node_ids):
        wait_for_alerts(cluster, "DiskFull", "DiskSpaceLow", "PartitionUnavailable",
                        "PartitionDegraded")


def test_stalled_disk_fires_an_alert_without_any_latency_sample(cluster):
    with node_faults.stall_disks(cluster, [3]), ProduceConnection(cluster, 1) as connection:
        connection.send_record(b"", b"value")
        wait_for_alerts(cluster, "NodeImpaired", "PartitionDegraded")
