"""Every query of the Grafana dashboard has a result in a real Prometheus that scrapes a roll."""

import contextlib
import json
import math
import subprocess
import urllib.parse

import pytest

from harness.admin_http import send_request
from harness.commands import SOURCE_DIRECTORY, wait_until
from harness.fleet_roll import install_release, wait_for_roll
from harness.load import Load
from harness.ports import reserve_ports

PROMETHEUS = SOURCE_DIRECTORY / "build/prometheus/prometheus"
DASHBOARD = json.loads((SOURCE_DIRECTORY / "packaging/dashboard.json").read_text())
QUERIES = {(panel["title"], target["refId"]): target["expr"]
           for panel in DASHBOARD["panels"] for target in panel.get("targets", [])}


@pytest.fixture
def prometheus_address(cluster, tmp_path):
    config_path = tmp_path / "prometheus.yml"
    config_path.write_text(json.dumps({"scrape_configs": [{
        "job_name": "freight", "scrape_interval": "2s",
        "static_configs": [{"targets": cluster.admin.split(",")}]}]}))
    with reserve_ports(1) as port, subprocess.Popen(
            [PROMETHEUS, f"--config.file={config_path}", f"--storage.tsdb.path={tmp_path}/samples",
             f"--web.listen-address=127.0.0.1:{port}"]) as process:
        yield f"127.0.0.1:{port}"
        process.kill()


def run_query(address, expression):
    """Returns the values that are numbers. It fails if Prometheus refuses the expression."""
    expression = expression.replace("$job", "freight").replace("$__rate_interval", "10s")
    with contextlib.suppress(ConnectionError):
        status, body = send_request(
            address, "GET", "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
        assert status in (200, 503), f"{expression}: {body}"
        series = json.loads(body)["data"]["result"] if status == 200 else []
        return [value for item in series if not math.isnan(value := float(item["value"][1]))]
    return []


def test_every_query_has_a_result_during_a_roll(cluster, prometheus_address):
    def run_queries():
        results.update({key: run_query(prometheus_address, text) for key, text in QUERIES.items()})
        return (all(results.values()) and results["Consumer lag in time", "A"][0] > 0
                and len(results["Append p99 by build", "A"]) == 2)

    results = {}
    cluster.create_topic("events", 3)
    cluster.run_client("group", "reset", "billing", "--topic", "events", "--to", "earliest",
                       "--create")
    install_release(cluster, "next")
    cluster.run_admin("upgrade", "start", "--release", "next", "--duration", "6h")
    wait_for_roll(cluster, state="soaking")
    with Load(cluster, "events", rate=300):
        try:
            wait_until(run_queries, "a result of each query")
        finally:
            print("no result:", [key for key, values in results.items() if not values])
    assert results["Nodes finished", "A"] == [pytest.approx(1 / 3)]
    assert results["Time left", "A"] == [pytest.approx(6 * 3600, rel=0.02)]
    assert sorted(results["Nodes by build", "A"]) == [1, 2]
