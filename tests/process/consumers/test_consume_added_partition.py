"""`vrlog consume --follow` reads a partition that is added after its start."""

import subprocess

import pytest

from harness.commands import VRLOG

pytestmark = pytest.mark.bug(247)


def test_follower_reads_added_partition(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic("events", 1, 1)
    cluster.produce_lines("events", ["first"])
    with subprocess.Popen([VRLOG, "consume", "events", "--follow", "--count=2", "--bootstrap",
                           cluster.bootstrap], stdout=subprocess.PIPE, bufsize=0) as consumer:
        try:
            assert consumer.stdout.readline() == b"first\n"
            cluster.run_admin("topic", "alter", "events", "--partitions=2")
            cluster.produce_lines("events", ["second"], "--partition=1")
            assert consumer.communicate(timeout=30)[0] == b"second\n"
        finally:
            consumer.kill()
