"""The operations of one node refuse an unknown argument."""

import pytest

from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(514)


def test_dry_run_argument_is_refused(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    operations = ["node.confirm_restore", "node.resolve_forks", "cluster.verify", "node.status"]
    executed_operations = [operation for operation in operations
                           if "error" not in cluster.call_node(1, operation, dry_run=True)]
    with check_symptom():
        assert executed_operations == []
