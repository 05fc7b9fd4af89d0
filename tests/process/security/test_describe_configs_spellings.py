"""DescribeConfigs lists a broker's settings once, however its ID is spelled."""

import pytest
from kafka.protocol.admin import DescribeConfigsRequest

from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(313)

BROKER_RESOURCE = 4


def test_padded_broker_ids_do_not_multiply_response(start_cluster, connect_client):
    resources = [(BROKER_RESOURCE, "1".zfill(size), None) for size in range(1, 21)]
    response = connect_client(start_cluster(1), 1).call_api(DescribeConfigsRequest[0](resources))
    described_names = [name for *_, name, settings in response.resources if settings]
    with check_symptom():
        assert len(described_names) <= 1
