"""Collects the values of all runs and formats them as a table."""

import statistics
from dataclasses import dataclass, field
from typing import Literal

Target = tuple[Literal["<=", ">="], float]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


@dataclass
class Row:
    target: Target | None
    # The value of each run, by system.
    values: dict[str, list[float]] = field(default_factory=dict)

    def format_target(self, system: str) -> str:
        if not self.target or system not in self.values:
            return ""
        operator, limit = self.target
        median = statistics.median(self.values[system])
        is_met = median <= limit if operator == "<=" else median >= limit
        return f"{operator} {format_number(limit)} {'met' if is_met else 'MISSED'}"

    def format_values(self, system: str, first_system: str) -> str:
        if not (values := self.values.get(system)):
            return ""
        median = statistics.median(values)
        text = format_number(median)
        if len(values) > 1:
            text += f" ({format_number(min(values))} to {format_number(max(values))})"
        reference = statistics.median(self.values.get(first_system, [0]))
        if system != first_system and min(median, reference) > 0:
            text += f" = {format_number(median / reference)}x"
        return text


@dataclass
class Results:
    systems: list[str]
    # By case and row name.
    rows: dict[str, dict[str, Row]] = field(default_factory=dict)
    # Points of appends per second and p99 latency in ms, by case and system. One list for each run.
    curves: dict[str, dict[str, list[list[tuple[float, float]]]]] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)

    def add_value(self, case_name: str, name: str, system: str, value: float,
                  target: Target | None) -> None:
        row = self.rows.setdefault(case_name, {}).setdefault(name, Row(target))
        row.values.setdefault(system, []).append(value)
        print(f"    {name}: {format_number(value)}", flush=True)

    def format_table(self) -> str:
        """Returns Markdown. Targets apply to the first system, and ratios are relative to it."""
        first_system = self.systems[0]
        table = [["Case", "Measurement", "Target", *self.systems]]
        for case_name, rows in self.rows.items():
            table += [[case_name, name, row.format_target(first_system),
                       *(row.format_values(system, first_system) for system in self.systems)]
                      for name, row in rows.items()]
        widths = [max(map(len, column)) for column in zip(*table)]
        table.insert(1, ["-" * width for width in widths])
        return "\n".join(f"| {' | '.join(map(str.ljust, cells, widths))} |" for cells in table)
