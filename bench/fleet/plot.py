"""Draws timeline.svg from the output of `report`. Only this command needs matplotlib."""

import argparse
import json
import math
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, StrMethodFormatter

from fleet.report import UNAFFECTED_LABEL


def draw_timeline(directory: Path) -> None:
    report = json.loads((directory / "report.json").read_text())
    timeline = json.loads((directory / "timeline.json").read_text())
    points = {point["time"]: point for point in timeline}
    start_time = min(points)
    figure = Figure(figsize=(10, 5.5), layout="constrained")
    latency_axes, rate_axes = figure.subplots(2, sharex=True, height_ratios=[3, 1])
    for axes, key, label in [(latency_axes, "p999_ms", "p99.9"), (latency_axes, "p99_ms", "p99"),
                             (latency_axes, "p50_ms", "p50"),
                             (rate_axes, "acknowledged_count", None)]:
        axes.plot([points.get(time, {}).get(key) or math.nan
                   for time in range(start_time, max(points))], label=label, linewidth=1)
    for label, phase in report["phases"].items():
        if label != UNAFFECTED_LABEL:
            start, end = phase["start"] - start_time, phase["end"] - start_time
            latency_axes.axvspan(start, end, color="gray", alpha=0.12, linewidth=0)
            latency_axes.text(start, 0.99, label, rotation=90, va="top", fontsize=7,
                              transform=latency_axes.get_xaxis_transform())
    latency_axes.set(title=f"{report['server_count']} servers: all appends of each second",
                     ylabel="latency, ms", yscale="log")
    latency_axes.yaxis.set_major_formatter(StrMethodFormatter("{x:g}"))
    latency_axes.legend(loc="center left")
    rate_axes.set(xlabel="seconds", ylabel="appends/s", ylim=0)
    rate_axes.yaxis.set_major_formatter(EngFormatter())
    for axes in (latency_axes, rate_axes):
        axes.grid(alpha=0.3)
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(directory / "timeline.svg", metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="fleet.plot", description=__doc__)
    parser.add_argument("directory", type=Path, help="holds report.json and timeline.json")
    draw_timeline(parser.parse_args().directory)
