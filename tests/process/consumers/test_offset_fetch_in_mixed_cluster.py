"""OffsetFetch works without a control quorum beside coordinators of release 1.5.0."""

import time

import pytest

from harness.commands import VRLOG
from harness.faults.node_faults import kill_nodes
from harness.releases.release_binaries import OLDEST_RELEASE
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(453)


def test_offsets_of_live_topic_are_returned(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(4, 1, binary=OLDEST_RELEASE)
    cluster.create_topic("deleted")
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=4", "--force")
    groups = [f"group-{index}" for index in range(8)]
    for group in groups:
        for topic in ("events", "deleted"):
            cluster.run_client("group", "reset", group, "--create", "--topic", topic, "--to=0")
    cluster.run_admin("topic", "delete", "deleted")
    cluster.wait_for_moves()
    upgrade_node(cluster, 1, VRLOG)
    client = connect_client(cluster, 1)
    with kill_nodes(cluster, [4]):
        # The outage outlasts the last confirmation of the metadata.
        time.sleep(6)
        results = [client.fetch_committed_offset(group) for group in groups]
    assert results == [(0, 0)] * len(groups)
