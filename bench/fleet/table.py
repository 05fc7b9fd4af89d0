"""Formats the phases of a report as a Markdown table."""

from typing import Any

HEADINGS = ("Phase", "Seconds", "librdkafka: p99; p99.9; stall; consumer stall, ms",
            "Retries in the fleet", "Generator: the same, ms", "Retries in the fleet")
LATENCY_KEYS = ("p99_ms", "p999_ms", "longest_stall_ms", "longest_consumer_stall_ms")


def list_cells(summary: dict[str, Any]) -> list[str]:
    if not summary:
        return ["", ""]
    missing_text = "failed" if summary["failed_count"] else "no sample"
    return ["; ".join(missing_text if summary[key] is None else f"{summary[key]:,.0f}"
                      for key in LATENCY_KEYS), f"{summary['fleet_retry_count']:,}"]


def format_phases(phases: dict[str, Any]) -> str:
    rows = [[label, f"{phase['end'] - phase['start']:.0f}", *list_cells(phase["stock"]),
             *list_cells(phase)] for label, phase in phases.items()]
    return "\n".join(f"| {' | '.join(row)} |" for row in (HEADINGS, ["---"] * len(HEADINGS), *rows))
