"""A node whose disk is stalled tells clients where a new topic is."""

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import stall_disks
from harness.scenarios.stalled_disks import get_topic_error, start_cluster
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(489)


@pytest.mark.known_bug(489)
def test_new_topic_is_described(start_fault_cluster, connect_client):
    cluster = start_cluster(start_fault_cluster)
    with stall_disks(cluster, [3]):
        cluster.run_admin("topic", "create", "created", node_id=1)
        with check_symptom():
            wait_until(lambda: get_topic_error(connect_client(cluster, 3), "created") == 0,
                       "the topic", 3)
