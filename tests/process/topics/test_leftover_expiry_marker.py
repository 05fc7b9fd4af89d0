"""An expiry marker of another history does not turn a missing segment into expired records."""

import pytest

from harness.faults import node_faults
from harness.scenarios import segment_damage

pytestmark = pytest.mark.bug(139)


def test_missing_segment_is_repaired(start_fault_cluster):
    cluster = start_fault_cluster(**segment_damage.OPTIONS)
    lines = segment_damage.fill_segments(cluster)
    with node_faults.stop_nodes(cluster, [3]):
        path = segment_damage.list_segments(cluster, 3)[0]
        path.with_name(f"{500:020}.expired").touch()
        path.with_suffix(".index").unlink(missing_ok=True)
        path.unlink()
    cluster.wait_until_recovered()
    assert cluster.query_admin("cluster", "verify")["record_count"] == len(lines)
