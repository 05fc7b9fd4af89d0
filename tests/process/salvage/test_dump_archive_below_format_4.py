"""`storage dump-archive` prints the state of a replica that forked below format 4."""

import json

import pytest

from harness.commands import VRLOG, run_command
from harness.scenarios.cluster_setups import start_forked_cluster

pytestmark = pytest.mark.bug(254)


def test_intact_checkpoint_is_printed(start_fault_cluster):
    cluster = start_forked_cluster(start_fault_cluster, format_version=3)
    cluster.run_admin("node", "resolve-forks", node_id=2)
    cluster.wait_until_recovered()
    archives = list(cluster.get_data_directory(2).glob("*/*.fork-*"))
    assert archives
    for archive in archives:
        output = run_command(VRLOG, "storage", "dump-archive", archive).stdout
        types = {json.loads(line)["type"] for line in output.splitlines()}
        assert "state" in types and "damage" not in types
