"""A node boots from two equal copies of its node record while the other two are bad blocks."""
import pytest

pytestmark = pytest.mark.bug(496)


def test_node_boots_from_readable_pair(read_faults, start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_dev("kill", 1)
    with read_faults.fail_reads({"*/node-1/data/node-[23]": range(4096)}):
        cluster.start_node(1)
    cluster.wait_until_recovered()
