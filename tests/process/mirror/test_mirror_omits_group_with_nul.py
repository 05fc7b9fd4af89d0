"""A mirror that cannot name a group to librdkafka does not exit with status 0."""

import pytest

from harness.mirroring import TOPIC, run_mirror
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(265)


@pytest.mark.parametrize("group", [
    "billing-eu", pytest.param("billing\0eu", marks=pytest.mark.known_bug(265), id="nul")])
def test_success_means_copied_commit(start_cluster, connect_client, group):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["value"] * 5)
    connect_client(source, 1).commit_offsets(group, {0: 3})
    status = run_mirror(source, target, expected_status=None).returncode
    with check_symptom():
        assert status != 0 or connect_client(target, 1).fetch_committed_offset(group) == (0, 3)
