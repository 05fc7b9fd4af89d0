"""Runs vrlog-bench on one generator. No other generator uses its topic, so its histories are
complete and are checked where they were recorded."""

import json
import math
import random
import signal
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from fleet.background import find_process, spawn_process, start_monitor, stop_process
from fleet.histogram import widen_buckets
from fleet.plan import KAFKA_PORT_OFFSET, TOPIC_PREFIX, USER, Machine, read_json_lines, sleep_until
from suite.metadata_clients import Credentials, run_client_burst
from suite.processes import BenchmarkError, poll_until

# The reference fleet has 40,000 producers for 600 servers.
PRODUCERS_PER_SERVER = 40_000 / 600
KEY_COUNT = 100_000
# The default of librdkafka's topic.metadata.refresh.interval.ms.
METADATA_MAX_AGE = "5m"
# One producer's stall makes all producers of its thread follow every moved leader. With a short
# timeout, their handshakes then cause the next stall.
FORMER_LEADER_TIMEOUT = "1s"
STOCK_PRODUCER_COUNT = 2
# An empty value restores librdkafka's default. Its statistics are the only source of retry counts.
STOCK_PROPERTIES = ("linger.ms=", "socket.nagle.disable=", "max.in.flight=", "check.crcs=",
                    "queue.buffering.max.messages=", "statistics.interval.ms=1000")
# The start of each step of the load is checked, but not measured.
WARMUP_FRACTION = 0.25
SAMPLE_INTERVAL_MS = 100
TIMELINE_BUCKET_RATIO = 1.1


def get_topic(machine: Machine) -> str:
    return f"{TOPIC_PREFIX}{machine.plan.generators.index(machine.host)}"


def list_client_options(machine: Machine, name: str) -> list[object]:
    """name is that of the process, and a part of its history's file name."""
    bootstrap = machine.plan.format_addresses(machine.list_contact_hosts(), KAFKA_PORT_OFFSET)
    return ["--bootstrap", bootstrap, "--topic", get_topic(machine), "--user", USER,
            "--password-file", machine.plan_directory / "password",
            "--tls-ca-file", machine.plan_directory / "ca.crt", "--startup-timeout", "100s",
            "--no-verify", "--history", machine.work_directory / f"{time.time_ns()}.{name}.history"]


def generate_load(machine: Machine, bench_binary: Path, stock_binary: Path | None, label: str,
                  rates: list[int], start_time: float, duration: float, threads: int,
                  background: bool) -> None:
    """Run each rate for the duration. Without rates, run a closed loop.

    With rates and a stock binary, librdkafka adds a tenth of each rate and reads all records.
    """
    def format_schedule(share: float) -> str:
        return ",".join(f"{duration}s:{math.ceil(rate * share)}" for rate in rates)

    def read_log(name: str) -> str:
        return (machine.work_directory / f"{name}.log").read_text()

    if pid := find_process(machine, "load") or find_process(machine, "stock"):
        raise BenchmarkError(f"a load still runs with pid={pid}; run `stop-load`")
    start_monitor(machine)
    record_placement(machine)
    server_share = len(machine.plan.servers) / len(machine.plan.generators)
    start_time = start_time or time.time()
    labels = [f"{label} {rate}" for rate in rates] or [label]
    commands: dict[str, list[object]] = {"load": [
        bench_binary, "run", "--producers", round(PRODUCERS_PER_SERVER * server_share),
        "--threads", threads, "--partitions-per-producer", 1, "--keys", KEY_COUNT,
        "--metadata-max-age", METADATA_MAX_AGE, "--former-leader-timeout", FORMER_LEADER_TIMEOUT,
        *(["--schedule", format_schedule(server_share)] if rates else [])]}
    if stock_binary and rates:
        commands["stock"] = [stock_binary, "run", "--producers", STOCK_PRODUCER_COUNT,
                             "--schedule", format_schedule(server_share / 10),
                             *(f"--property={text}" for text in STOCK_PROPERTIES)]
    processes = {}
    for name, command in commands.items():
        (machine.work_directory / f"{name}.log").unlink(missing_ok=True)
        processes[name] = spawn_process(
            machine, name, *command, *list_client_options(machine, name),
            "--start-ms", int(start_time * 1000),
            "--duration", "0s" if background else f"{duration * len(labels)}s")
    poll_until(lambda: all("load started" in read_log(name) or process.poll() is not None
                           for name, process in processes.items()),
               "the start of the load", max(0, start_time - time.time()) + 240)
    machine.record_event("load", delay_s=time.time() - start_time)
    start_time = time.time()
    for index, step_label in enumerate(labels):
        machine.record_event("step", label=step_label,
                             start=start_time + duration * (index + WARMUP_FRACTION),
                             end=start_time + duration * (index + 1) - 0.2)
    for name, process in processes.items():
        if process.poll() if background else process.wait():
            raise BenchmarkError(f"{commands[name][0]} failed: {read_log(name)[-1000:]}")


def stop_load(machine: Machine) -> None:
    """End a background load, and wait for its last acknowledgements and reads."""
    try:
        stop_process(machine, "stock")
    except BenchmarkError as error:
        # librdkafka can deadlock (bug 4241). The report fails, but the other histories are checked.
        stop_process(machine, "stock", signal.SIGKILL)
        history = max(machine.work_directory.glob("*.stock.history"))
        history.rename(history.with_suffix(".incomplete"))
        machine.record_event("error", label="stop-load", error=str(error))
    stop_process(machine, "load")


def list_partitions(machine: Machine) -> list[Any]:
    return list(machine.call_admin("topic", "describe", get_topic(machine))["partitions"])


def record_placement(machine: Machine) -> None:
    """The windows that start after this call use the present replicas."""
    machine.record_event("placement", start=time.time(),
                         replicas=[partition["replicas"] for partition in list_partitions(machine)])


def connect_clients(machine: Machine, label: str, start_time: float) -> None:
    """Connect as many new clients as there are producers, all at once, and request metadata."""
    hosts = list(machine.plan.servers)
    addresses = [machine.plan.get_address(hosts[node_id - 1], KAFKA_PORT_OFFSET)
                 for partition in list_partitions(machine) for node_id in partition["replicas"]]
    credentials = Credentials(machine.plan_directory / "ca.crt", USER,
                              (machine.plan_directory / "password").read_bytes())
    client_count = round(PRODUCERS_PER_SERVER * len(hosts) / len(machine.plan.generators))
    sleep_until(start_time)
    start_time = time.time()
    run_client_burst(random.choices(addresses, k=client_count), credentials, get_topic(machine))
    machine.record_event("step", label=label, start=start_time, end=time.time())
    print(f"client_count={client_count} seconds={time.time() - start_time:.1f}")


def merge_intervals(windows: list[Any]) -> list[tuple[int, int]]:
    """Returns disjoint ranges of milliseconds, extended to whole sample intervals."""
    intervals: list[tuple[int, int]] = []
    for window in sorted(windows, key=lambda window: float(window["start"])):
        start_ms = math.floor(window["start"] * 1000 / SAMPLE_INTERVAL_MS) * SAMPLE_INTERVAL_MS
        end_ms = math.ceil(window["end"] * 1000 / SAMPLE_INTERVAL_MS) * SAMPLE_INTERVAL_MS
        if intervals and start_ms <= intervals[-1][1]:
            start_ms, previous_end_ms = intervals.pop()
            end_ms = max(end_ms, previous_end_ms)
        intervals.append((start_ms, end_ms))
    return intervals


def build_bench_events(windows: list[Any], placements: list[Any]) -> list[dict[str, Any]]:
    """A window covers the partitions that have a replica on its node_id, if it has one, and none
    on its excluded_nodes. No sample belongs to two events of one label."""
    selected_windows = defaultdict(list)
    for window in windows:
        placement = next((placement for placement in reversed(placements)
                          if placement["start"] <= window["start"]), placements[0])
        for partition, replicas in enumerate(placement["replicas"]):
            if (window.get("node_id") in [None, *replicas]
                    and set(window.get("excluded_nodes", [])).isdisjoint(replicas)):
                selected_windows[window["label"], partition].append(window)
    return [{"label": label, "start_ms": start_ms, "end_ms": end_ms - 1, "partitions": [partition]}
            for (label, partition), selected in selected_windows.items()
            for start_ms, end_ms in merge_intervals(selected)]


def run_bench(*arguments: object) -> Any:
    """Returns the report, also of a run with violations."""
    result = subprocess.run([*map(str, arguments), "--json"], capture_output=True, text=True)
    if not result.stdout:
        raise BenchmarkError(f"vrlog-bench printed no report: {result.stderr[-1000:]}")
    return json.loads(result.stdout)


def read_topic(machine: Machine, bench_binary: Path) -> None:
    """Read the whole topic again, to show that no later fault has changed it."""
    report = run_bench(bench_binary, "read", *list_client_options(machine, "read"))
    if not report["ok"]:
        raise BenchmarkError(f"cannot read topic={get_topic(machine)}: {report['error']}")


def measure_histories(bench_binary: Path, histories: list[Path], events_path: Path) -> Any:
    report = run_bench(bench_binary, "check", *histories, "--no-verify", "--events", events_path,
                       "--timeline-interval", "1s", "--histograms")
    timeline = [{"time": round(report["start_ms"] / 1000 + point["time_s"]),
                 **{key: point[key] for key in ("failed_count", "retry_count")},
                 "histogram": widen_buckets(point["append_histogram"], TIMELINE_BUCKET_RATIO)}
                for point in report["timeline"]]
    return {"timeline": timeline, "total": report["total"], "summaries": [
        event | summary for event, summary in zip(read_json_lines(events_path), report["events"])]}


def check_histories(machine: Machine, bench_binary: Path, windows: Path,
                    output_directory: Path) -> None:
    """Check all of the generator's histories together, and write the results to one file."""
    def list_histories(name: str) -> list[Path]:
        return sorted(machine.work_directory.glob(f"*.{name}.history"))

    steps, placements = ([event for event in machine.read_events() if event["kind"] == kind]
                         for kind in ("step", "placement"))
    if not placements:
        raise BenchmarkError(f"host={machine.host} has run no `load`")
    events = build_bench_events(steps + json.loads(windows.read_text()), placements)
    events_path = machine.work_directory / "bench-events.jsonl"
    events_path.write_text("".join(json.dumps(event) + "\n" for event in events))
    report = run_bench(bench_binary, "check", *list_histories("*"))
    clients = {name: measure_histories(bench_binary, list_histories(name), events_path)
               for name in ("load", "stock") if list_histories(name)}
    machine.write_result(output_directory, partition_count=len(placements[-1]["replicas"]),
                         **clients, **{key: report[key] for key in ("ok", "error", "check")})
