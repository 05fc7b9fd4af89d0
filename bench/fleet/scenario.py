"""Sequences of commands. The machines share no messages, so each step has a fixed start time."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from fleet import cluster, faults, generator, server
from fleet.plan import Machine, sleep_until
from suite.processes import BenchmarkError

STEP_NAMES = ("roll-control", "rebalance", "roll", "rollback", "completion", "finalize",
              "second-roll", "silent-rack", "slow-node", "overload", "overload-roll")
OVERLOAD_FACTOR = 3


class Step(NamedTuple):
    role: str
    # Receives the start time.
    action: Callable[[float], None]
    duration: float


def deploy_cluster(machine: Machine, volume: Path, partitions_per_server: int) -> None:
    """Run `start`, `init` and `create-topics`."""
    server.start_node(machine, volume)
    if "last server" in machine.roles:
        cluster.initialize_cluster(machine)
        cluster.create_topics(machine, partitions_per_server)


def roll_control_node(machine: Machine, binary: Path, interval: float, start_time: float) -> None:
    """The control primary is last, so that its role moves only to an upgraded node."""
    hosts = machine.plan.list_control_hosts()
    if machine.host in hosts:
        delay = (hosts.index(machine.host) - 1) % len(hosts) * interval
        server.roll_node(machine, binary, "roll-control", 1, start_time + delay, 0)


def rebalance_fleet(machine: Machine, duration: float, start_time: float) -> None:
    if "last server" in machine.roles:
        cluster.rebalance_cluster(machine, start_time)
    elif not machine.is_server:
        sleep_until(start_time + duration)
        generator.record_placement(machine)


def run_steps(machine: Machine, steps: dict[str, Step], start_time: float, gap: float) -> None:
    """Runs the remaining steps after a failure, because the other machines do."""
    errors = []
    for label, step in steps.items():
        try:
            if step.role in machine.roles:
                step.action(start_time)
        except (BenchmarkError, OSError) as error:
            machine.record_event("error", label=label, error=str(error))
            errors.append(f"step={label!r}: {error}")
        start_time += step.duration + gap
    sleep_until(start_time)
    if errors:
        raise BenchmarkError("\n".join(errors))


def run_scenario(machine: Machine, target_binary: Path, second_binary: Path, bench_binary: Path,
                 stock_binary: Path | None, steps: list[str], rate: int, threads: int, rack: str,
                 fault: str, start_time: float, duration: float, rack_interval: float,
                 gap: float) -> None:
    """Under load: roll, roll half back, finalize, roll again, cut a rack, slow a node, overload.

    The first step is always the steady load. The nodes must run --binary at the start of a roll.
    """
    def start_load(label: str, factor: int, step_time: float) -> None:
        generator.generate_load(machine, bench_binary, stock_binary, label, [factor * rate],
                                step_time, duration, threads, background=True)

    def stop_load(step_time: float) -> None:
        sleep_until(step_time)
        generator.stop_load(machine)

    def raise_load(step_time: float) -> None:
        stop_load(step_time)
        start_load("overload", OVERLOAD_FACTOR, step_time + 3 * gap)

    def build_roll(label: str, binary: Path, every: int, interval: float, length: float) -> Step:
        return Step("servers", partial(server.roll_node, machine, binary, label, every,
                                       rack_interval=interval), length)

    def build_fault(label: str, name: str, target: str) -> Step:
        return Step("servers", partial(faults.inject_fault, machine, label, name, target,
                                       duration=duration), 1.5 * duration)

    plan = machine.plan
    hosts = list(plan.servers)
    roll_s = len(plan.list_racks()) * rack_interval
    available_steps = {
        "roll-control": Step(
            "servers", partial(roll_control_node, machine, target_binary, rack_interval),
            len(plan.list_control_hosts()) * rack_interval),
        "rebalance": Step("all", partial(rebalance_fleet, machine, duration / 2), duration / 2),
        "roll": build_roll("roll", target_binary, 1, rack_interval, roll_s),
        "rollback": build_roll("rollback", machine.binary, 2, 0, roll_s / 3),
        "completion": build_roll("completion", target_binary, 1, rack_interval / 2, roll_s / 2),
        "finalize": Step("last server", partial(cluster.finalize_upgrade, machine), 2 * gap),
        "second-roll": build_roll("second-roll", second_binary, 1, 0, roll_s),
        "silent-rack": build_fault("silent-rack", fault, rack),
        "slow-node": build_fault("slow-node", "slow", hosts[len(hosts) // 2]),
        "overload": Step("generators", raise_load, 3 * gap + duration),
        "overload-roll": build_roll("overload-roll", target_binary, 1, rack_interval, roll_s)}
    run_steps(machine, {"steady": Step("generators", partial(start_load, "steady", 1), duration),
                        **{name: available_steps[name] for name in steps},
                        "stop": Step("generators", stop_load, 0)}, start_time or time.time(), gap)


def finish_run(machine: Machine, bench_binary: Path, output_directory: Path) -> None:
    """Run `verify`, `collect` and `read`."""
    if not machine.is_server:
        return generator.read_topic(machine, bench_binary)
    try:
        if "last server" in machine.roles:
            cluster.verify_cluster(machine)
    finally:
        server.collect_server(machine, output_directory)
