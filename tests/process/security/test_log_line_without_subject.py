"""The log line of a change names its subject."""

import pytest

from harness.scenarios.audit_log import find_log_lines
from harness.scenarios.cluster_setups import start_secure_node
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(316)


def test_long_admin_request_is_logged_with_topic_name(start_fault_cluster):
    cluster = start_secure_node(start_fault_cluster)
    cluster.call_node(1, "topic.alter", name="missing", partitions=600,
                      assignments=[[1]] * 600)
    [line] = find_log_lines(cluster, "event=admin_request", "topic.alter")
    with check_symptom():
        assert "missing" in line
