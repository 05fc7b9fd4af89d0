"""Draws latency against throughput."""

from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, StrMethodFormatter


def draw_curves(title: str, curves: dict[str, list[list[tuple[float, float]]]],
                roofline_ms: float, path: Path) -> None:
    """curves holds the points of each run, by system."""
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.add_subplot(title=title, xlabel="appends/s", ylabel="p99 append latency, ms",
                              yscale="log")
    for system_index, (system, runs) in enumerate(curves.items()):
        for run_index, points in enumerate(runs):
            axes.plot(*zip(*points), marker="o", markersize=3, color=f"C{system_index}",
                      label=system if run_index == 0 else None)
    axes.axhline(roofline_ms, color="gray", linestyle="--", label="latency roofline")
    axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter(EngFormatter())
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:g}"))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path)
