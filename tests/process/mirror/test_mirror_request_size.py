"""A mirror keeps its requests within the target's max_request_size."""

import pytest

from harness.mirroring import TOPIC, get_refusal, read_values, run_mirror
from harness.mock_kafka import MockLog

pytestmark = pytest.mark.bug(476)


def test_backlog_is_copied_in_small_requests(kafka, start_cluster):
    target = start_cluster(1, max_request_size="256KiB")
    kafka.topics[TOPIC] = [MockLog() for _ in range(8)]
    for log in kafka.topics[TOPIC]:
        log.append_values([b"x" * 20_000] * 15)
    run_mirror(kafka, target, "--threads=1", "--timeout=20s")
    assert "exceeds the limit" not in target.read_log(1)
    assert len(read_values(target)) == 8 * 15


# The batch of the smaller record fits the limit, but its request does not.
@pytest.mark.parametrize("value_size", [70_000, 65_536 - 90])
def test_names_record_above_the_limit(kafka, start_cluster, value_size):
    target = start_cluster(1, max_request_size="64KiB")
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"small", b"x" * value_size])
    assert "offset=1 exceeds the target's max_request_size=65536" in get_refusal(
        kafka, target, "--timeout=20s")
    assert read_values(target) == [(0, b"small")]
