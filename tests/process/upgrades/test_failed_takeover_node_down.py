"""A `node upgrade` that fails because of node.toml leaves the node running."""

import socket

import pytest

from harness.commands import VRLOG
from harness.scenarios.appends import append_values
from harness.scenarios.node_config import set_node_setting
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(403)


def test_node_survives_listen_address_in_use(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        set_node_setting(cluster, 1, "admin_listen_address",
                         f"127.0.0.1:{listener.getsockname()[1]}")
        result = upgrade_node(cluster, 1, VRLOG, expected_status=None)
    assert result.returncode != 0
    assert "the previous binary failed too" not in result.stderr
    append_values(cluster, 1, [b"value"])
