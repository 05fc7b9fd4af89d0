"""Measures the roofline, vrlog and its peers side by side (docs/reference/benchmarking.md)."""

import argparse
import dataclasses
import itertools
import json
import os
import shutil
import signal
import sys
from pathlib import Path

from suite.cluster import System, VrlogCluster
from suite.experiment import Experiment
from suite.kafka_cluster import list_kafka_systems
from suite.nats_cluster import list_nats_systems
from suite.plot import draw_curves
from suite.processes import BenchmarkError
from suite.registry import CASES
from suite.results import Results
from suite.roofline import Roofline, measure_roofline

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
MIN_CPU_COUNT = 12


def find_executable(text: str) -> Path:
    if path := shutil.which(text) or shutil.which(text, path="/usr/sbin"):
        return Path(path).resolve()
    raise argparse.ArgumentTypeError(f"{text!r} is not an executable")


def find_kafka_directory(text: str) -> Path:
    if not any(Path(text).glob("libs/kafka*.jar")):
        raise argparse.ArgumentTypeError(f"{text!r} is not an Apache Kafka distribution: it has no "
                                         "libs/kafka*.jar")
    find_executable("java")
    return Path(text).resolve()


def parse_vrlog_system(text: str) -> System:
    (name, binary), *settings = (item.split("=", 1) for item in text.split(","))
    return System(name, VrlogCluster, find_executable(binary), dict(settings))


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    default_cases = [name for name, case in CASES.items() if case.includes_peers]
    parser = argparse.ArgumentParser(
        prog="make bench BENCH_ARGS=", description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="cases:\n" + "\n".join(f"  {name:21}{CASES[name].description}" for name in CASES))
    parser.add_argument("--cases", nargs="+", choices=[*CASES, "all"], default=default_cases,
                        metavar="CASE", help=f"cases, or all (default: {' '.join(default_cases)})")
    parser.add_argument("--vrlog", type=parse_vrlog_system, action="append",
                        metavar="NAME=BINARY[,SETTING=VALUE...]",
                        help="a build to measure; repeat it to compare builds or settings")
    parser.add_argument("--nats-server", default="nats-server", metavar="BINARY",
                        help="the peer's executable, or none (default: from PATH)")
    parser.add_argument("--kafka-home", type=find_kafka_directory, metavar="PATH",
                        help="an unpacked Apache Kafka 4 to measure, with and without fsync")
    parser.add_argument("--vrlog-bench", type=find_executable, metavar="BINARY",
                        default=f"{BUILD_DIRECTORY}/release/vrlog-bench", help="the generator")
    for flag, default, description in (("--repeats", 3, "runs of each case on each system"),
                                       ("--duration", 10, "seconds of each measurement"),
                                       ("--warmup", 2, "seconds of load before it"),
                                       ("--base-port", 19092, "the first of 36 loopback ports")):
        parser.add_argument(flag, type=parse_positive_integer, default=default, metavar="N",
                            help=f"{description} (default: {default})")
    for flag, description in (("--data-directory", "a directory on the disk to measure"),
                              ("--output-directory", "for results, plots and node logs")):
        parser.add_argument(flag, type=Path, default=BUILD_DIRECTORY / "bench", metavar="PATH",
                            help=f"{description} (default: build/bench)")
    arguments = parser.parse_args()
    try:
        arguments.systems = arguments.vrlog or [
            System("vrlog", VrlogCluster, find_executable(f"{BUILD_DIRECTORY}/release/vrlog"))]
        if arguments.nats_server != "none":
            arguments.systems += list_nats_systems(find_executable(arguments.nats_server))
        if arguments.kafka_home:
            arguments.systems += list_kafka_systems(arguments.kafka_home)
    except argparse.ArgumentTypeError as error:
        parser.error(str(error))
    return arguments


def run_cases(arguments: argparse.Namespace, roofline: Roofline, results: Results) -> None:
    """The systems alternate, so that a change in the machine's speed affects all of them."""
    case_names = CASES if "all" in arguments.cases else arguments.cases
    for name, index, system in itertools.product(case_names, range(arguments.repeats),
                                                 arguments.systems):
        if not CASES[name].accepts_system(system):
            continue
        title = f"{name}, {system.name}, run {index + 1} of {arguments.repeats}"
        print(title, flush=True)
        try:
            CASES[name].function(Experiment(
                name, system, roofline, results, arguments.vrlog_bench,
                arguments.data_directory.resolve(), arguments.output_directory,
                arguments.base_port, max(arguments.warmup, system.cluster_class.min_warmup_s),
                arguments.duration))
        except (BenchmarkError, OSError) as error:
            results.failures.append(f"FAILED: {title}: {error}")
            print(results.failures[-1], flush=True)


def write_results(directory: Path, roofline: Roofline, results: Results) -> None:
    text = "\n\n".join([roofline.format_text(), results.format_table(), *results.failures])
    (directory / "results.md").write_text(text + "\n")
    (directory / "results.json").write_text(json.dumps(
        {"roofline": dataclasses.asdict(roofline), **dataclasses.asdict(results)}, indent=2))
    for name, curves in results.curves.items():
        draw_curves(CASES[name].description.rstrip("."), curves, roofline.get_latency_ms(99),
                    directory / f"{name}.svg")
    print(f"\n{text}\n\nResults and plots are in {directory}")


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if (cpu_count := len(os.sched_getaffinity(0))) < MIN_CPU_COUNT:
        print(f"Warning: with {cpu_count} CPUs, below {MIN_CPU_COUNT}, the generator competes with "
              "the nodes or limits the rate.")
    for directory in (arguments.data_directory, arguments.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    try:
        roofline = measure_roofline(arguments.data_directory, min(arguments.duration, 4))
    except (BenchmarkError, OSError) as error:
        sys.exit(f"cannot measure the roofline: {error}")
    print(roofline.format_text(), flush=True)
    results = Results([system.name for system in arguments.systems])
    try:
        run_cases(arguments, roofline, results)
    except KeyboardInterrupt:
        results.failures.append("Interrupted.")
    write_results(arguments.output_directory, roofline, results)
    return 1 if results.failures else 0


if __name__ == "__main__":
    sys.exit(main())
