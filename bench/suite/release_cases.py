"""What librdkafka experiences while the cluster changes its release and its format."""

from dataclasses import replace
from functools import partial

from compatibility.releases.release_binaries import RELEASES, get_binary, list_formats
from suite.disruption_cases import SHORT_RECOVERY_S, record_event_stalls, roll_cluster, run_events
from suite.experiment import Experiment
from suite.processes import BenchmarkError


def measure_format_change(experiment: Experiment) -> None:
    """A roll from the oldest compatible release, each finalize and revert, and a rollback."""
    def change_format(command: str, version: int) -> None:
        cluster.run_admin("upgrade", command, "--format-version", version)

    formats = list_formats(RELEASES[-1])
    old_release = next(release for release in RELEASES if release["max_format_version"] in formats)
    old_binary = get_binary(old_release["version"])
    if not old_binary.exists():
        raise BenchmarkError(f"{old_binary} is missing; run `make releases`")
    new_formats = [version for version in formats if version > old_release["max_format_version"]]
    changes = [*(("finalize", version) for version in new_formats),
               *(("revert", version - 1) for version in reversed(new_formats))]
    old_experiment = replace(experiment, system=replace(experiment.system, binary=old_binary))
    with old_experiment.start_vrlog_cluster() as cluster:
        roll_cluster(experiment, cluster, experiment.system.binary, "roll: ")
        record_event_stalls(experiment, run_events(experiment, cluster, {
            f"{command} to format {version}": partial(change_format, command, version)
            for command, version in changes}, SHORT_RECOVERY_S))
        roll_cluster(experiment, cluster, old_binary, "rollback: ")
        cluster.run_admin("cluster", "verify")
