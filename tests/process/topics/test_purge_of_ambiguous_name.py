"""A purge destroys only the deleted topic that it names."""

import json

import pytest

from harness.admin_http import send_request

pytestmark = pytest.mark.bug(142)


def test_purge_keeps_other_deleted_topic_of_that_name(start_cluster):
    cluster = start_cluster(1)
    for value in ("older", "newer"):
        cluster.create_topic("orders", 1, 1)
        cluster.produce_lines("orders", [value])
        topic_id = cluster.query_admin("topic", "delete", "orders")["topic_id"]
    assert "ambiguous" in cluster.run_admin("topic", "delete", "orders", "--purge",
                                            expected_status=1).stderr
    request = json.dumps({"name": "orders", "topic_id": topic_id, "purge": True})
    assert send_request(cluster.admin, "POST", "/v1/topic.delete", body=request,
                        headers={"Content-Type": "application/json"})[0] == 200
    cluster.run_admin("topic", "undelete", "orders")
    assert cluster.consume_lines("orders") == ["older"]
