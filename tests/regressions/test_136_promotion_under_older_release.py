"""A mirror omits no record after release 1.4.0 has promoted and demoted its target."""

import pytest

from harness.commands import VRLOG
from harness.symptoms import check_symptom
from mirroring import TOPIC, run_mirror
from release_binaries import get_binary


@pytest.mark.known_bug(136)
def test_emptied_target_with_own_records_is_refused(start_cluster):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["copied"])
    run_mirror(source, target)
    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", get_binary("1.4.0"))
    target.run_admin("topic", "promote", TOPIC)
    target.produce_lines(TOPIC, ["own"])
    target.run_client("partition", "delete-records", TOPIC, 0, "--before", 2)
    target.run_admin("topic", "demote", TOPIC)
    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", VRLOG)
    source.produce_lines(TOPIC, ["omitted", "next"])
    result = run_mirror(source, target, expected_status=None)
    with check_symptom():
        assert result.returncode == 1
