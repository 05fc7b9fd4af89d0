"""The command line. Each parameter of a command's function is an option of that name."""

import argparse
import inspect
import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fleet
from fleet import background, cluster, faults, generator, plan, report, roofline, scenario, server
from suite.processes import BenchmarkError

# A command does nothing on a machine without its role, so it can be sent to all machines.
COMMANDS: dict[str, tuple[str, Callable[..., None]]] = {
    "prepare": ("workstation", plan.prepare_plan),
    "deploy": ("servers", scenario.deploy_cluster),
    "run": ("all", scenario.run_scenario),
    "finish": ("all", scenario.finish_run),
    "start": ("servers", server.start_node),
    "init": ("last server", cluster.initialize_cluster),
    "create-topics": ("last server", cluster.create_topics),
    "roofline": ("servers", roofline.measure_roofline),
    "load": ("generators", generator.generate_load),
    "roll": ("servers", server.roll_node),
    "inject": ("servers", faults.inject_fault),
    "freeze": ("servers", faults.freeze_node),
    "tear": ("servers", faults.tear_records),
    "crash-control": ("servers", faults.crash_control_primary),
    "finalize": ("last server", cluster.finalize_upgrade),
    "connect-clients": ("generators", generator.connect_clients),
    "mark": ("last server", cluster.mark_phase),
    "stop-load": ("generators", generator.stop_load),
    "verify": ("last server", cluster.verify_cluster),
    "read": ("generators", generator.read_topic),
    "collect": ("servers", server.collect_server),
    "list-windows": ("workstation", report.write_windows),
    "check": ("generators", generator.check_histories),
    "report": ("workstation", report.write_report),
    "stop": ("all", background.stop_machine),
    "monitor": ("all", background.monitor_usage),
}


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def parse_positive(text: str) -> int:
    if int(text) <= 0:
        raise argparse.ArgumentTypeError(f"value={text} is not positive")
    return int(text)


# An option without a type or action is a path. One without a default is required.
OPTIONS: dict[str, dict[str, Any]] = {
    "host": {"type": str, "help": "this machine's name in the host lists"},
    "plan_directory": {"help": "the output of `prepare`"},
    "work_directory": {"help": "for this machine's logs and histories"},
    "binary": {"help": "the vrlog that new nodes boot and that runs commands"},
    "bench_binary": {"help": "vrlog-bench"},
    "target_binary": {"help": "the vrlog to switch to"},
    "second_binary": {"help": "another build of the target binary's code"},
    "stock_binary": {"default": None, "help": "vrlog-bench-rdkafka"},
    "volume": {"help": "an existing directory on the disk under test"},
    "servers": {"help": "a file with one `HOST RACK` a line"},
    "generators": {"help": "a file with one HOST a line"},
    "base_port": {"type": parse_positive, "default": 9092, "help": "the first of four ports"},
    "listen_host": {"type": str, "default": None, "help": "default: each machine's host name"},
    "setting": {"action": "append", "default": [], "help": "a line to add to node.toml"},
    "partitions_per_server": {"type": parse_positive, "default": 2},
    "label": {"type": str, "help": "the name of this step in the report"},
    "start_time": {"type": float, "default": 0, "help": "a Unix time; default: now"},
    "duration": {"type": float, "default": 10, "help": "seconds"},
    "rates": {"type": parse_positive, "nargs": "*", "default": [], "help": "appends/s a server"},
    "rate": {"type": parse_positive, "default": 2500, "help": "appends/s a server"},
    "steps": {"type": str, "nargs": "*", "choices": scenario.STEP_NAMES,
              "default": list(scenario.STEP_NAMES), "help": "default: all"},
    "gap": {"type": float, "default": 6, "help": "seconds between two steps"},
    "fault": {"type": str, "choices": list(faults.FAULTS), "default": "cut"},
    "target": {"type": str, "help": "a server or a rack"},
    "threads": {"type": parse_positive, "default": 1, "help": "producer threads"},
    "background": {"action": "store_true", "default": False, "help": "repeat until `stop-load`"},
    "every": {"type": parse_positive, "default": 1, "help": "only multiples of this node_id"},
    "excluded_nodes": {"type": parse_positive, "nargs": "*", "default": [],
                       "help": "omit the partitions that have a replica on these nodes"},
    "rack_interval": {"type": float, "default": 0, "help": "seconds from one rack to the next"},
    "rack": {"type": str},
    "windows": {"help": "the output of `list-windows`"},
    "results_directory": {"help": "holds the result files of the machines, at any depth"},
    "output_directory": {},
}
MACHINE_OPTIONS = list(inspect.signature(plan.Machine).parameters)


def add_option(parser: argparse.ArgumentParser, name: str) -> None:
    option = dict(OPTIONS[name])
    if "action" not in option:
        option.setdefault("type", parse_path)
    if "default" not in option:
        option["default"] = os.environ.get(f"FLEET_{name.upper()}")
        option["required"] = option["default"] is None
    parser.add_argument("--" + name.replace("_", "-"), **option)


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="fleet", description=fleet.__doc__,
        epilog="A required option can be an environment variable: --host is FLEET_HOST.")
    subparsers = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for command, (role, function) in COMMANDS.items():
        description = inspect.getdoc(function) or ""
        subparser = subparsers.add_parser(command, description=description,
                                          help=f"({role}) {description.splitlines()[0]}")
        for parameter in inspect.signature(function).parameters:
            for name in MACHINE_OPTIONS if parameter == "machine" else [parameter]:
                add_option(subparser, name)
    return parser


def run_command(arguments: dict[str, Any]) -> None:
    role, function = COMMANDS[arguments.pop("command")]
    if role == "workstation":
        return function(**arguments)
    machine = plan.Machine(*(arguments.pop(name) for name in MACHINE_OPTIONS))
    if "rack" in arguments and arguments["rack"] not in machine.plan.servers.values():
        raise BenchmarkError(f"rack={arguments['rack']!r} has no server")
    targets = [*machine.plan.servers, *machine.plan.list_racks()]
    if "target" in arguments and arguments["target"] not in targets:
        raise BenchmarkError(f"target={arguments['target']!r} is neither a server nor a rack")
    if role in machine.roles:
        function(machine, **arguments)


if __name__ == "__main__":
    # A fault is then undone as after SIGINT.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run_command(vars(build_parser().parse_args()))
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
