"""incomplete_request_timeout closes only a connection that has stopped sending."""

import contextlib
import time

import pytest
from kafka.protocol.produce import ProduceRequest

from harness.faults.node_client import make_batch
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(444)

CHUNK_SIZE = 20_000


def test_steady_upload_outlasts_incomplete_request_timeout(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1, incomplete_request_timeout="2s")
    client = connect_client(cluster, 1)
    batch = make_batch([bytes(45 * CHUNK_SIZE)])
    client.protocol.send_request(ProduceRequest[7](None, -1, 30_000, [("events", [(0, batch)])]))
    frame = client.protocol.send_bytes()
    result = None
    with contextlib.suppress(ConnectionError):
        for position in range(0, len(frame), CHUNK_SIZE):
            client.socket.sendall(frame[position:position + CHUNK_SIZE])
            time.sleep(0.2)
        result = client.read_result()
    with check_symptom():
        assert result == (0, 0)
