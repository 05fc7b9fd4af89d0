"""A failed `node upgrade` leaves the node running if only the present node.toml is usable."""

import pytest
import tomllib

from harness.commands import VRLOG
from harness.scenarios.node_config import set_node_setting
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(403)


@pytest.mark.parametrize("is_moved", [False, True], ids=["control", "moved_certificate"])
def test_node_returns_to_previous_binary(start_fault_cluster, is_moved):
    cluster = start_fault_cluster(partition_count=1, is_secure=True)
    if is_moved:
        directory = cluster.get_node_directory(1)
        settings = tomllib.loads((directory / "node.toml").read_text())
        path = directory / settings["tls_certificate_file"]
        new_path = path.rename(path.with_name("renewed.crt"))
        set_node_setting(cluster, 1, "tls_certificate_file", str(new_path))
    result = upgrade_node(cluster, 1, VRLOG, "--catch-up-timeout=1ms", expected_status=1)
    assert "the node has returned to its previous binary" in result.stderr
