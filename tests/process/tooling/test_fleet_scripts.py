"""The scripts of docs/reference/fleet.md, with a loopback address for each machine."""

import gzip
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import SOURCE_DIRECTORY, VRLOG, VRLOG_BENCH, run_command

SERVERS = {"127.0.0.1": "a", "127.0.0.2": "a", "127.0.0.3": "b", "127.0.0.4": "c"}
GENERATORS = ["127.0.0.5", "127.0.0.6"]


class Fleet:
    def __init__(self, directory):
        self.directory = directory
        paths = {"plan_directory": "plan", "volume": ".", "windows": "windows.json",
                 "results_directory": "results", "output_directory": "results",
                 "servers": "servers.txt", "generators": "generators.txt",
                 "binary": VRLOG, "bench_binary": VRLOG_BENCH}
        self.environment = {
            **os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "bench"),
            **{f"FLEET_{name.upper()}": str(directory / path) for name, path in paths.items()}}
        (directory / "servers.txt").write_text(
            "# host rack\n" + "".join(f"{host} {rack}\n" for host, rack in SERVERS.items()))
        (directory / "generators.txt").write_text("\n".join(GENERATORS))

    def run_script(self, *arguments, **options):
        return run_command(sys.executable, "-m", "fleet", *arguments, env=self.environment,
                           **options)

    def run_on_hosts(self, *arguments, hosts=(*SERVERS, *GENERATORS), **options):
        with ThreadPoolExecutor(len(hosts)) as pool:
            return list(pool.map(lambda host: self.run_script(
                *arguments, "--host", host, "--work-directory", self.directory / host, **options),
                hosts))


@pytest.fixture
def fleet(tmp_path, base_port):
    fleet = Fleet(tmp_path)
    fleet.run_script("prepare", "--base-port", base_port, "--setting", 'profile = "small"')
    try:
        fleet.run_on_hosts("deploy")
        yield fleet
    finally:
        fleet.run_on_hosts("stop")


def test_roll_and_rack_failure_give_a_merged_report(fleet, second_binary):
    fleet.run_on_hosts("roofline", "--label", "idle", "--duration", 0.2)
    start_time = time.time() + 3
    fleet.run_on_hosts("load", "--label", "steady", "--rates", 100, "--duration", 2,
                       "--start-time", start_time, "--background")
    fleet.run_on_hosts("roofline", "--label", "loaded", "--duration", 0.2)
    fleet.run_on_hosts("roll", "--label", "roll", "--target-binary", second_binary,
                       "--start-time", time.time() + 2)
    fleet.run_on_hosts("roll", "--label", "rollback", "--target-binary", VRLOG, "--every", 2,
                       "--rack-interval", 0.5)
    fleet.run_on_hosts("freeze", "--rack", "a")
    rack_hosts = list(SERVERS)[:2]
    refusals = fleet.run_on_hosts("tear", "--rack", "a", hosts=rack_hosts, expected_status=1)
    assert "the node still runs" in refusals[0].stderr
    fleet.run_on_hosts("stop", hosts=rack_hosts)
    fleet.run_on_hosts("tear", "--rack", "a")
    fleet.run_on_hosts("start")
    fleet.run_on_hosts("roll", "--label", "completion", "--target-binary", second_binary)
    burst_time = time.time()
    assert "client_count=133 " in fleet.run_on_hosts("connect-clients", "--label", "new")[-1].stdout
    fleet.run_on_hosts("mark", "--label", "burst", "--start-time", burst_time)
    # Every partition has a replica on node 3, the only one in its rack.
    fleet.run_on_hosts("mark", "--label", "none", "--start-time", burst_time, "--excluded-nodes", 3)
    fleet.run_on_hosts("finalize")
    # One host at a time, until the current control primary has been killed.
    assert any("killed_node_id=" in fleet.run_on_hosts(
        "crash-control", "--duration", 0.5, hosts=[host])[0].stdout for host in 3 * list(SERVERS))
    for command in ("stop-load", "verify", "read", "collect"):
        fleet.run_on_hosts(command)
    fleet.run_script("list-windows")
    assert GENERATORS[0] in fleet.run_script("report", expected_status=1).stderr
    fleet.run_on_hosts("check")
    fleet.run_script("report")

    results_directory = fleet.directory / "results"
    report = json.loads((results_directory / "report.json").read_text())
    timeline = json.loads((results_directory / "timeline.json").read_text())
    acknowledged_count = report["total"]["acknowledged_count"]
    assert acknowledged_count > 0
    assert report["check"]["verified_count"] == acknowledged_count
    assert len(list(fleet.directory.glob("*/*.history"))) == 2 * len(GENERATORS)
    assert report["verifications"][0]["record_count"] == acknowledged_count
    assert sum(point["acknowledged_count"] for point in timeline) == acknowledged_count
    assert timeline[0]["time"] >= start_time - 1
    phases = report["phases"]
    node_counts = [phases[label]["node_count"] for label in ("roll", "rollback", "completion")]
    assert node_counts == [4, 2, 2]
    assert 0 < phases["roll"]["p50_ms"] <= phases["roll"]["max_ms"] <= report["total"]["max_ms"]
    finish_times = [stage["finished_s"]["last"] for stage in phases["roll"]["stages"].values()]
    assert len(finish_times) == 5 and finish_times == sorted(finish_times)
    assert finish_times[-1] == phases["roll"]["duration_s"]
    assert phases["roll"]["servers"]["machine"]["mean"] > 0
    assert report["rooflines"]["loaded"]["append_latency"]["p50_ms"] > 0
    assert "burst" in phases and "none" not in phases
    assert report["rooflines"]["idle"]["p99_ms"] > 0
    power_cut = report["power_cut"]
    assert power_cut["build_count"] == power_cut["restart_count"] == 2
    assert power_cut["torn_replica_count"] == power_cut["replica_count"] == 9

    path = results_directory / f"{GENERATORS[1]}.result.gz"
    result = {**json.loads(gzip.decompress(path.read_bytes())), "ok": False, "error": "injected"}
    path.write_bytes(gzip.compress(json.dumps(result).encode()))
    assert f"host={GENERATORS[1]}: injected" in fleet.run_script("report", expected_status=1).stderr


def test_scenario_reports_stock_clients_in_each_phase(fleet, second_binary):
    fleet.run_on_hosts("run", "--target-binary", second_binary, "--second-binary", VRLOG,
                       "--stock-binary", VRLOG_BENCH.with_name("vrlog-bench-rdkafka"),
                       "--rate", 400, "--rack", "c", "--fault", "pause", "--duration", 2,
                       "--gap", 1.5, "--rack-interval", 0.5, "--start-time", time.time() + 4,
                       "--steps", "roll-control", "rebalance", "silent-rack", "slow-node")
    fleet.run_on_hosts("finish")
    fleet.run_script("list-windows")
    fleet.run_on_hosts("check")
    assert "| silent-rack, recovery |" in fleet.run_script("report").stdout

    report = json.loads((fleet.directory / "results/report.json").read_text())
    counts = [report[key]["acknowledged_count"] for key in ("stock_total", "total")]
    assert 0 < counts[0] < counts[1]
    assert report["check"]["verified_count"] == sum(counts)
    assert report["verifications"][0]["record_count"] == sum(counts)
    phases = report["phases"]
    assert phases["roll-control"]["node_count"] == 3
    assert phases["steady 400"]["stock"]["acknowledged_count"] > 0
    assert {"rebalance", "slow-node, second half"} <= set(phases)
    # The partitions of the paused node wait for the failure timeout.
    assert phases["silent-rack"]["stock"]["longest_stall_ms"] > 200


@pytest.mark.parametrize("servers, expected_message", [
    ("a 1\nb\n", "servers.txt:2: expected HOST RACK"),
    ("a 1\nb 2\na 3\n", "hosts=['a'] are listed more than once"),
    ("a 1\nb 2\nc:x 3\n", "hosts=['c:x'] are neither NAME nor NAME:BASE_PORT"),
    ("a 1\nb 2\nc 2\n", "rack_count=2 must be at least 3")])
def test_invalid_host_list_is_refused(tmp_path, servers, expected_message):
    fleet = Fleet(tmp_path)
    (tmp_path / "servers.txt").write_text(servers)
    assert expected_message in fleet.run_script("prepare", expected_status=1).stderr
    assert not (tmp_path / "plan").exists()
