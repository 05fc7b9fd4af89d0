"""One CreateTopics request that only validates does not depose the control primaries."""

import pytest
from kafka.protocol.admin import CreateTopicsRequest

from harness.scenarios.bulk_requests import check_control_primary_stays

pytestmark = pytest.mark.bug(430)


def test_dry_run_keeps_control_primary(cluster, connect_client):
    topics = [(f"topic-{index}", 10_000, 3, [], []) for index in range(3000)]
    check_control_primary_stays(cluster, connect_client(cluster, 2),
                                CreateTopicsRequest[1](topics, 30_000, True))
