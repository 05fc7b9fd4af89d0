"""One CreateTopics request with many topics does not depose the control primaries."""

import pytest
from kafka.protocol.admin import CreateTopicsRequest

from harness.scenarios.bulk_requests import check_control_primary_stays

pytestmark = pytest.mark.bug(429)


def test_bulk_creation_keeps_control_primary(cluster, connect_client):
    topics = [(f"topic-{index}", 1, 3, [], []) for index in range(3000)]
    check_control_primary_stays(cluster, connect_client(cluster, 2),
                                CreateTopicsRequest[1](topics, 30_000, False))
