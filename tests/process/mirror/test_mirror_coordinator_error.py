"""The mirror repeats an OffsetFetch that the source answers with a coordinator error."""

import pytest
from kafka.errors import GroupCoordinatorNotAvailableError, NotCoordinatorForGroupError
from kafka.protocol.commit import OffsetFetchRequest

from harness.mirroring import TOPIC, read_commits, run_mirror, use_rdkafka_groups
from harness.mock_kafka import MockLog

pytestmark = pytest.mark.bug(499)


@pytest.mark.parametrize("uses_rdkafka", [False, True])
@pytest.mark.parametrize("error", [GroupCoordinatorNotAvailableError, NotCoordinatorForGroupError])
def test_commits_are_copied_after_coordinator_error(kafka, start_cluster, tmp_path, error,
                                                    uses_rdkafka):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"value"] * 5)
    kafka.commits["billing"] = {0: 3}
    error_codes = [error.errno]
    # From version 2, Kafka and vrlog report such an error for the whole response.
    del kafka.handlers[OffsetFetchRequest[1]]
    kafka.handlers[OffsetFetchRequest[2]] = lambda request: (
        ([], error_codes.pop()) if error_codes else (*kafka.fetch_commits(request), 0))
    target = start_cluster(1)
    options = [*use_rdkafka_groups(kafka, tmp_path), "--listed-groups"] if uses_rdkafka else []
    run_mirror(kafka, target, *options)
    assert not error_codes
    assert read_commits(target, "billing") == {0: 3}
