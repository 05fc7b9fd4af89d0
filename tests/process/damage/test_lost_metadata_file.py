"""Without a control quorum, a node that has lost its metadata file votes on all its shards."""

import pytest

from harness.scenarios.lost_metadata import PARTITION_COUNT, check_appends_without_metadata_file

pytestmark = pytest.mark.bug(478)


def test_all_partitions_serve(start_fault_cluster):
    check_appends_without_metadata_file(start_fault_cluster(partition_count=PARTITION_COUNT))
