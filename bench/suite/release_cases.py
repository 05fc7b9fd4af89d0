"""What librdkafka experiences while the cluster changes its release and its format."""

from dataclasses import replace
from functools import partial

from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_VERSION, get_binary
from suite.disruption_cases import SHORT_RECOVERY_S, record_event_stalls, roll_cluster, run_events
from suite.experiment import Experiment
from suite.processes import BenchmarkError


def measure_format_change(experiment: Experiment, old_release: str, old_format: int) -> None:
    old_binary = get_binary(old_release)
    if not old_binary.exists():
        raise BenchmarkError(f"{old_binary} is missing; run `make releases`")
    old_experiment = replace(experiment, system=replace(experiment.system, binary=old_binary))
    with old_experiment.start_vrlog_cluster() as cluster:
        roll_cluster(experiment, cluster, experiment.system.binary, f"from {old_release}: ")
        record_event_stalls(experiment, run_events(experiment, cluster, {
            f"{command} to format {version}":
                partial(cluster.run_admin, "upgrade", command, "--format-version", version)
            for command, version in (("finalize", old_format + 1), ("revert", old_format))
        }, SHORT_RECOVERY_S))
        roll_cluster(experiment, cluster, old_binary, f"back to {old_release}: ")
        cluster.run_admin("cluster", "verify")


def measure_format_changes(experiment: Experiment) -> None:
    """A roll from the previous release, finalize, revert and a rollback."""
    measure_format_change(experiment, PREVIOUS_VERSION, PREVIOUS_FORMAT)
