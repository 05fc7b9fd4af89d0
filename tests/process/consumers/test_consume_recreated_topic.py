"""`vrlog consume --follow` omits no record of a recreated topic without an error."""

import subprocess

import pytest

from harness.commands import VRLOG
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(229)


def test_follower_fails_or_prints_whole_recreated_topic(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    # The record exceeds the capacity of the pipe, so the consumer waits for its reader.
    cluster.produce_lines("events", ["x" * 500_000])
    with subprocess.Popen([VRLOG, "consume", "events", "--follow", "--count=3", "--bootstrap",
                           cluster.bootstrap], stdout=subprocess.PIPE, bufsize=0) as consumer:
        try:
            assert consumer.stdout.read(1) == b"x"
            cluster.run_admin("topic", "delete", "events")
            cluster.create_topic("events", 1, 1)
            cluster.produce_lines("events", ["first", "second", "third"])
            new_values = consumer.communicate(timeout=120)[0].splitlines()[1:]
        finally:
            consumer.kill()
    with check_symptom():
        assert new_values == [b"first", b"second"] or consumer.returncode != 0
