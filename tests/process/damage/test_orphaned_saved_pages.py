"""The saved pages of segments that release 1.4.0 has expired are removed with the next segment."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.filler import make_filler_lines
from harness.releases.release_binaries import get_binary

pytestmark = pytest.mark.bug(528)


def test_retention_removes_saved_pages_without_segment(start_cluster):
    def list_files(suffix):
        return set(cluster.get_data_directory(1).glob(f"*/{topic_id}-0/segments/*.{suffix}"))

    def append_and_list_saved_pages():
        cluster.produce_lines("events", make_filler_lines(3000, 107))
        return list_files("tail")

    old_binary = get_binary("1.4.0")
    cluster = start_cluster(3, "--binary", old_binary, checkpoint_interval="200ms")
    cluster.create_topic("events")
    topic_id = cluster.query_admin("topic", "describe", "events")["topic_id"]
    cluster.run_dev("roll", "--binary", VRLOG, 1)
    wait_until(append_and_list_saved_pages, "a saved page")
    cluster.run_dev("roll", "--binary", old_binary, 1)
    cluster.run_admin("topic", "alter", "events", "--config", "retention.ms=1000", "--force")
    wait_until(lambda: not list_files("segment"), "the deletion of all segments")
    orphaned_paths = list_files("tail")
    assert orphaned_paths

    cluster.run_dev("roll", "--binary", VRLOG, 1)
    cluster.produce_lines("events", ["next"])
    wait_until(lambda: not orphaned_paths & list_files("tail"), "the deletion of the saved pages")
