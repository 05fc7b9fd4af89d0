"""The fixtures of the other test directories, and connections that end with the test."""

import contextlib

import pytest

from compatibility.kafka.conftest import driver_build_directory, start_driver
from compatibility.releases.conftest import start_release
from faults.conftest import start_fault_cluster
from faults.node_client import NodeClient
from faults.read_faults import ReadFaults
from integration.mirror.conftest import kafka

__all__ = ["driver_build_directory", "kafka", "start_driver", "start_fault_cluster",
           "start_release"]


@pytest.fixture
def read_faults(tmp_path, monkeypatch):
    return ReadFaults(tmp_path, monkeypatch)


@pytest.fixture
def connect_client():
    """Takes the arguments of NodeClient."""
    with contextlib.ExitStack() as cleanup:
        yield lambda *arguments, **options: cleanup.enter_context(NodeClient(*arguments, **options))
