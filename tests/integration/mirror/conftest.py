import threading

import pytest

from harness.mock_kafka import MockKafka


@pytest.fixture
def source(start_cluster):
    return start_cluster(1)


@pytest.fixture
def target(start_cluster):
    return start_cluster(1)


@pytest.fixture
def kafka(base_port):
    with MockKafka(base_port) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()
