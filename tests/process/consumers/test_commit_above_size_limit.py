"""The mirror and `group undelete` split commits that exceed the coordinator's limit."""

import pytest

from harness.mirroring import TOPIC, read_commits, run_mirror

pytestmark = pytest.mark.bug(495)

# The small profile admits 512 KiB in one commit.
PARTITION_COUNT = 200


@pytest.mark.parametrize("max_request_size", ["4MiB", "64KiB"])
@pytest.mark.parametrize("operation", ["mirror", "undelete"])
def test_group_with_long_metadata(start_cluster, connect_client, operation, max_request_size):
    cluster = start_cluster(1, max_request_size=max_request_size)
    cluster.create_topic(TOPIC, PARTITION_COUNT, 1)
    client = connect_client(cluster, 1)
    for index in range(PARTITION_COUNT):
        client.commit_offsets("billing", {index: 0}, metadata="m" * 4096)
    if operation == "mirror":
        source, cluster = cluster, start_cluster(1, max_request_size=max_request_size)
        run_mirror(source, cluster)
    else:
        cluster.run_client("group", "delete", "billing")
        cluster.run_client("group", "undelete", "billing")
    assert read_commits(cluster, "billing") == dict.fromkeys(range(PARTITION_COUNT), 0)
