"""A node without its metadata file also votes on the shards that its peers do not connect to."""

import pytest

from harness.scenarios.lost_metadata import PARTITION_COUNT, check_appends_without_metadata_file
from harness.scenarios.volumes import replace_setting

pytestmark = pytest.mark.bug(482)


def test_all_partitions_serve(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=PARTITION_COUNT, shard_count=1)
    cluster.run_dev("kill", 2)
    replace_setting(cluster, "shard_count", "shard_count = 2", 2)
    cluster.start_node(2)
    cluster.wait_until_recovered()
    check_appends_without_metadata_file(cluster)
