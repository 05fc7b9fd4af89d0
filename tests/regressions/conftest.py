"""Makes the fixtures of the other test directories available."""

from compatibility.kafka.conftest import driver_build_directory, start_driver
from compatibility.releases.conftest import start_release
from faults.conftest import start_fault_cluster

__all__ = ["driver_build_directory", "start_driver", "start_fault_cluster", "start_release"]
