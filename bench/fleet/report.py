"""Merges the result files of all machines."""

import gzip
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fleet.histogram import compute_quantiles, merge_histograms
from fleet.plan import load_plan
from fleet.roofline import NODE_HISTOGRAMS
from fleet.roll_stages import summarize_roll
from fleet.table import format_phases
from fleet.usage import summarize_usage
from suite.processes import BenchmarkError

# A view that a node starts to lead within this time after its upgrade is part of the upgrade.
PRIMARY_RETURN_TIMEOUT_S = 3
# librdkafka reports a retry with its next statistics.
RETRY_REPORT_DELAY_S = 2
UNAFFECTED_LABEL = "power cut, other partitions"


def load_results(results_directory: Path, hosts: Iterable[str]) -> list[Any]:
    paths = {path.name.removesuffix(".result.gz"): path
             for path in results_directory.rglob("*.result.gz")}
    if missing_hosts := [host for host in hosts if host not in paths]:
        raise BenchmarkError(f"{results_directory} has no result of hosts={missing_hosts}")
    return [json.loads(gzip.decompress(paths[host].read_bytes())) for host in hosts]


def list_events(results: list[Any], kind: str) -> list[Any]:
    return [event for result in results for event in result["events"] if event["kind"] == kind]


def group_rows(rows: Iterable[Any], key: str = "label") -> dict[Any, list[Any]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[key]].append(row)
    return groups


def sum_field(rows: list[Any], key: str) -> Any:
    return sum(row[key] for row in rows)


def list_windows(servers: list[Any]) -> list[Any]:
    windows = list_events(servers, "phase")
    for server in servers:
        for kind in ("preflight", "roll", "freeze", "restart", "fault"):
            for event in list_events([server], kind):
                return_times = [time for time, _, primary in server["views"]
                                if primary == server["node_id"] and kind in ("roll", "restart")
                                and time < event["end"] + PRIMARY_RETURN_TIMEOUT_S]
                # An append that a view change delayed completes shortly after it.
                windows.append({"label": event["label"], "node_id": server["node_id"],
                                "start": event["start"],
                                "end": max([event["end"], *return_times]) + 0.1})
    if frozen_nodes := [server["node_id"] for server in servers if list_events([server], "freeze")]:
        first_freeze = min(list_events(servers, "freeze"), key=lambda event: float(event["start"]))
        windows.append({"label": UNAFFECTED_LABEL, "excluded_nodes": frozen_nodes,
                        "start": first_freeze["start"], "end": first_freeze["end"]})
    return windows


def write_windows(plan_directory: Path, results_directory: Path, windows: Path) -> None:
    """List when each node was rolled, lost or restarted, from the results of `collect`."""
    servers = load_results(results_directory, load_plan(plan_directory).servers)
    windows.write_text(json.dumps(list_windows(servers)))


def summarize_roofline(events: list[Any]) -> dict[str, Any]:
    summary: dict[str, Any] = {
        key: compute_quantiles(merge_histograms(event[key] for event in events))
        for key in ("round_trip", "write", *NODE_HISTOGRAMS)}
    return summary | {key: round(2 * summary["round_trip"][key] + summary["write"][key], 3)
                      for key in ("p50_ms", "p99_ms")}


def summarize_appends(summaries: list[Any]) -> dict[str, Any]:
    counts = {key: sum_field(summaries, key) for key in (
        "acknowledged_count", "failed_count", "request_count", "retry_count", "error_count")}
    histogram = merge_histograms(summary["append_histogram"] for summary in summaries)
    return counts | compute_quantiles(histogram, counts["failed_count"]) | {
        "longest_stall_ms": None if counts["failed_count"] else max(
            summary["longest_stall_ms"] or 0 for summary in summaries),
        "longest_consumer_stall_ms": max(
            summary["longest_consumer_stall_ms"] or 0 for summary in summaries),
        "median_lateness_p99_ms": statistics.median_high(
            summary["lateness"]["p99_ms"] or 0 for summary in summaries)}


def list_clients(generators: list[Any], name: str) -> list[Any]:
    return [generator[name] for generator in generators if name in generator]


def summarize_clients(clients: list[Any], label: str, start: float, end: float) -> dict[str, Any]:
    """Returns nothing if the phase covers no partition."""
    rows = [row | {"generator": index} for index, client in enumerate(clients)
            for row in client["summaries"] if row["label"] == label]
    if not rows:
        return {}
    rows.sort(key=lambda row: -float(row["longest_stall_ms"] or 0))
    return summarize_appends(rows) | {
        "fleet_retry_count": sum(
            point["retry_count"] for client in clients for point in client["timeline"]
            if start - 1 <= point["time"] <= end + RETRY_REPORT_DELAY_S),
        "median_stall_ms": rows[len(rows) // 2]["longest_stall_ms"],
        "longest_stalls": [{key: row[key] for key in (
            "longest_stall_ms", "generator", "partitions", "start_ms")} for row in rows[:5]]}


def summarize_phases(servers: list[Any], generators: list[Any],
                     control_hosts: list[str]) -> dict[str, Any]:
    steps = group_rows(list_events(generators, "step"))
    intervals = {label: [statistics.median(row[key] for row in rows) for key in ("start", "end")]
                 for label, rows in steps.items()}
    intervals |= {label: [min(row["start"] for row in rows), max(row["end"] for row in rows)]
                  for label, rows in group_rows(list_windows(servers)).items()}
    machines = {"servers": servers, "generators": generators,
                "control_nodes": [server for server in servers if server["host"] in control_hosts]}
    loads = list_clients(generators, "load")
    phases = {}
    for label, (start, end) in intervals.items():
        if summary := summarize_clients(loads, label, start, end):
            phases[label] = summary | {
                "start": start, "end": end,
                "stock": summarize_clients(list_clients(generators, "stock"), label, start, end),
                **{name: summarize_usage(rows, start, end) for name, rows in machines.items()}}
    for label in steps:
        phases[label]["appends_per_second"] = sum(
            row["appends_per_second"] for load in loads for row in load["summaries"]
            if row["label"] == label)
    for label in group_rows(list_events(servers, "roll")).keys() & phases.keys():
        phases[label] |= summarize_roll(servers, label, control_hosts)
    return dict(sorted(phases.items(), key=lambda item: float(item[1]["start"])))


def summarize_power_cut(servers: list[Any]) -> dict[str, Any]:
    view_start_times = defaultdict(list)
    for server in servers:
        for time, group, primary in server["views"]:
            if primary == server["node_id"]:
                view_start_times[group].append(time)
    freezes = list_events(servers, "freeze")
    delays = [min((time - freeze["start"] for time in view_start_times[group]
                   if time > freeze["start"]), default=None)
              for freeze in freezes for group in freeze["led_groups"]]
    restarts = list_events(servers, "restart")
    return {
        "node_count": len(freezes), "replica_count": sum_field(freezes, "replica_count"),
        "build_count": len({freeze["build_id"] for freeze in freezes}),
        "interrupted_view_change_count": sum_field(freezes, "view_change_count"),
        "lost_primary_count": len(delays),
        "new_view": compute_quantiles(
            sorted((round(delay * 1000), 1) for delay in delays if delay), delays.count(None)),
        "torn_replica_count": sum_field(list_events(servers, "tear"), "replica_count"),
        "restart_count": len(restarts),
        "restart_to_ready": compute_quantiles(
            sorted((round((event["end"] - event["start"]) * 1000), 1) for event in restarts))}


def merge_timelines(clients: list[Any]) -> list[dict[str, Any]]:
    timeline = []
    all_points = (point for client in clients for point in client["timeline"])
    for time, points in sorted(group_rows(all_points, "time").items()):
        histogram = merge_histograms(point["histogram"] for point in points)
        timeline.append({"time": time, "acknowledged_count": sum(count for _, count in histogram),
                         **compute_quantiles(histogram, sum_field(points, "failed_count"))})
    return timeline


def list_failures(servers: list[Any], generators: list[Any]) -> list[str]:
    failures = [f"the node of host={server['host']} is down"
                for server in servers if not server["is_running"]]
    failures += [f"host={result['host']}: {result['error'] or result['check']['examples']}"
                 for result in generators if not result["ok"]]
    failures += [f"host={result['host']}: step={event['label']!r}: {event['error']}"
                 for result in servers + generators for event in list_events([result], "error")]
    if not list_events(servers, "verification"):
        failures.append("`verify` has not succeeded")
    return failures


def write_report(plan_directory: Path, results_directory: Path, output_directory: Path) -> None:
    """Merge all results into report.json, timeline.json and a table. Fail if any check failed."""
    plan = load_plan(plan_directory)
    servers = load_results(results_directory, plan.servers)
    generators = load_results(results_directory, plan.generators)
    checks = [generator["check"] for generator in generators]
    loads, stocks = list_clients(generators, "load"), list_clients(generators, "stock")
    phases = summarize_phases(servers, generators, plan.list_control_hosts())
    failures = list_failures(servers, generators)
    report = {
        "failures": failures, "server_count": len(servers), "generator_count": len(generators),
        "partition_count": sum_field(generators, "partition_count"),
        "check": {key: sum_field(checks, key) for key in checks[0] if key.endswith("_count")},
        "verifications": list_events(servers, "verification"),
        "total": summarize_appends([load["total"] for load in loads]),
        "stock_total": summarize_appends([stock["total"] for stock in stocks]) if stocks else None,
        "max_load_delay_s": max(event["delay_s"] for event in list_events(generators, "load")),
        "max_resident_mib": max((sample["resident_mib"] for server in servers
                                 for sample in server["usage"]), default=None),
        "warnings": Counter(warning for server in servers for warning in server["warnings"]),
        "operation_seconds": {event["label"]: round(event["end"] - event["start"], 1)
                              for event in list_events(servers, "operation")},
        "rooflines": {label: summarize_roofline(events)
                      for label, events in group_rows(list_events(servers, "roofline")).items()},
        "phases": phases,
        "power_cut": summarize_power_cut(servers)}
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "report.json").write_text(json.dumps(report, indent=1) + "\n")
    (output_directory / "timeline.json").write_text(json.dumps(merge_timelines(loads)))
    print(format_phases(phases))
    if failures:
        raise BenchmarkError("\n".join(failures))
