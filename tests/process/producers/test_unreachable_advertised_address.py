"""`node upgrade` applies a changed peer address only if the node can be reached there."""

import pytest

from harness.commands import VRLOG
from harness.scenarios.node_config import set_node_setting
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(465)


def set_peer_addresses(cluster, listen_address, advertised_address):
    set_node_setting(cluster, 1, "peer_listen_address", listen_address)
    set_node_setting(cluster, 1, "peer_advertised_address", advertised_address)


@pytest.mark.parametrize("is_secure", [False, True])
def test_upgrade_refuses_unreachable_address(start_fault_cluster, is_secure):
    cluster = start_fault_cluster(partition_count=1, is_secure=is_secure)
    own, other, unused, new = (cluster.get_peer_address(node_id) for node_id in (1, 2, 4, 5))
    previous_pid = cluster.get_pid(1)
    for addresses in [(own, unused), (own, other), (new, unused), (new, own)]:
        set_peer_addresses(cluster, *addresses)
        result = upgrade_node(cluster, 1, VRLOG, expected_status=None)
        assert result.returncode != 0
        assert f"peer_advertised_address={addresses[1]} does not reach" in result.stderr
        assert cluster.get_pid(1) == previous_pid


@pytest.mark.parametrize("is_secure", [False, True])
def test_upgrade_applies_reachable_address(start_fault_cluster, is_secure):
    cluster = start_fault_cluster(1, 1, 1, is_secure=is_secure)
    new = cluster.get_peer_address(2)
    for advertised_address in (new, new.replace("127.0.0.1", "localhost")):
        set_peer_addresses(cluster, new, advertised_address)
        upgrade_node(cluster, 1, VRLOG)
        cluster.wait_until_recovered()
        (node,) = cluster.query_admin("cluster", "status")["nodes"]
        assert node["peer_address"] == advertised_address
