"""A node serves on a kernel that creates an io_uring and refuses its writes."""

import platform
from pathlib import Path

import pytest

from harness.preload import preload_library


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the library reads x86-64 registers")
def test_node_writes_with_threads(start_cluster, tmp_path, monkeypatch):
    preload_library(Path(__file__).with_name("refuse_uring_writes.c"), tmp_path, monkeypatch)
    cluster = start_cluster(1)
    cluster.create_topic("events", replica_count=1)
    cluster.produce_lines("events", ["a"])
    assert "event=writer_threads_selected" in cluster.read_log(1)
    cluster.run_dev("kill", 1)
    cluster.run_dev("start", 1)
    assert cluster.consume_lines("events") == ["a"]
