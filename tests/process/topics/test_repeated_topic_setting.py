"""CreateTopics refuses a setting that is named twice."""

import pytest
from kafka.protocol.admin import CreateTopicsRequest

from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(505)

INVALID_REQUEST = 42


def test_repeated_setting_is_refused(start_cluster, connect_client):
    settings = [("retention.ms", "-1"), ("retention.ms", "1000")]
    request = CreateTopicsRequest[0]([("events", 1, 1, [], settings)], 30_000)
    response = connect_client(start_cluster(1), 1).call_api(request)
    with check_symptom():
        assert response.topic_errors == [("events", INVALID_REQUEST)]
