"""When the nodes of a roll finished each of its stages, and what delayed the last nodes."""

import math
from collections import Counter
from typing import Any

from fleet.usage import compute_rates, summarize_usage

# Each stage ends with the progress message that begins so. The last one ends with the command.
STAGE_END_MESSAGES = {"permit": "handing over primaries", "handover": "starting the new process",
                      "boot": "the new process has the clients"}
PERMIT_WAIT_MESSAGE = "waiting for a restart permit: "
LAST_NODE_COUNT = 5


def summarize_spread(values: list[float]) -> dict[str, float]:
    values = sorted(values)
    return {name: round(values[max(0, math.ceil(share * len(values)) - 1)], 3)
            for name, share in {"first": 0, "half": 0.5, "p90": 0.9, "last": 1}.items()}


def compute_durations(roll: Any) -> dict[str, float]:
    ends = roll["stage_ends"]
    return {stage: round(end - start, 3)
            for (stage, end), start in zip(ends.items(), [roll["request"], *ends.values()])}


def summarize_roll(servers: list[Any], label: str, control_hosts: list[str]) -> dict[str, Any]:
    """Times are seconds since the first request. The usage ends when 90% have finished."""
    rolls = sorted(((server, event) for server in servers for event in server["events"]
                    if event["kind"] == "roll" and event["label"] == label),
                   key=lambda pair: float(pair[1]["end"]))
    start = min(roll["request"] for _, roll in rolls)
    stages = {stage: {
        "finished_s": summarize_spread([roll["stage_ends"][stage] - start for _, roll in rolls]),
        "duration_s": summarize_spread([compute_durations(roll)[stage] for _, roll in rolls])}
        for stage in rolls[0][1]["stage_ends"]}
    finished = summarize_spread([roll["end"] - start for _, roll in rolls])
    return {
        "node_count": len(rolls), "duration_s": finished["last"], "stages": stages,
        "usage_until_p90": summarize_usage(servers, start, start + finished["p90"]),
        "permit_obstacles": Counter(text for _, roll in rolls for text in roll["obstacles"]),
        "last_nodes": [{"node_id": server["node_id"], "is_control": server["host"] in control_hosts,
                        "durations_s": compute_durations(roll), "obstacles": roll["obstacles"],
                        "usage": compute_rates(server["usage"], roll["start"], roll["end"])}
                       for server, roll in rolls[-LAST_NODE_COUNT:]]}
