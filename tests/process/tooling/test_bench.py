"""vrlog-bench and vrlog-bench-rdkafka against real nodes."""

import json
import time
from xml.etree import ElementTree

import pytest

from harness.commands import VRLOG_BENCH, run_command
from harness.load import Load

pytestmark = pytest.mark.parametrize(
    "binary", [VRLOG_BENCH, VRLOG_BENCH.with_name("vrlog-bench-rdkafka")], ids=["kafka", "rdkafka"])


def test_reports_and_plots_the_stall_of_an_outage(cluster, tmp_path, binary):
    cluster.create_topic("events", partition_count=3)
    events_path = tmp_path / "events.jsonl"
    plot_path = tmp_path / "plot.svg"
    with Load(cluster, "events", binary, producers=1, events=events_path, plot=plot_path) as load:
        start_ms = time.time_ns() // 10**6
        cluster.run_dev("kill", *cluster.node_ids)
        time.sleep(1)
        cluster.run_dev("start", *cluster.node_ids)
        event = {"label": "outage", "start_ms": start_ms, "end_ms": start_ms + 600_000}
        events_path.write_text(json.dumps(event))
        report = load.finish_and_check()
    assert report["affected"]["longest_stall_ms"] > 900
    assert report["affected"]["longest_consumer_stall_ms"] > 900
    assert "outage" in ElementTree.parse(plot_path).getroot().itertext()


def test_authenticates_over_tls(start_cluster, tmp_path, binary):
    cluster = start_cluster(3, "--secure")
    cluster.create_topic("events", partition_count=3)
    password_path = tmp_path / "password"
    password_path.write_text("test-password\n")
    cluster.run_admin("user", "set", "bench", "--password-file", password_path)
    cluster.run_admin("user", "grant", "bench", "read", "write", "--prefix", "events")
    command = [binary, "run", "--bootstrap", cluster.bootstrap, "--topic=events", "--rate=500",
               "--duration=1s", "--producers=2", "--json", "--user=bench", "--password-file",
               password_path, "--tls-ca-file", cluster.tls_directory / "ca.crt"]
    assert json.loads(run_command(*command).stdout)["check"]["verified_count"] > 300
