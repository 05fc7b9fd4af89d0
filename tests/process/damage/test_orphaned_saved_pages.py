"""The saved pages of expired segments, which release 1.4.0 leaves, are removed too."""

import pytest

from harness.commands import wait_until
from harness.filler import make_filler_lines

pytestmark = pytest.mark.bug(528)


def test_retention_removes_saved_pages_without_segment(start_cluster):
    def list_files(suffix):
        return set(cluster.get_data_directory(1).glob(f"*/{topic_id}-0/segments/*.{suffix}"))

    def append_and_list_saved_pages():
        cluster.produce_lines("events", make_filler_lines(3000, 107))
        return list_files("tail")

    cluster = start_cluster(3, checkpoint_interval="200ms")
    cluster.create_topic("events")
    topic_id = cluster.query_admin("topic", "describe", "events")["topic_id"]
    wait_until(append_and_list_saved_pages, "a saved page")
    cluster.run_dev("stop", 1)
    saved_pages = {path: path.read_bytes() for path in list_files("tail")}
    cluster.run_dev("start", 1)
    cluster.run_admin("topic", "alter", "events", "--config", "retention.ms=1000", "--force")
    wait_until(lambda: not list_files("segment"), "the deletion of all segments")
    cluster.run_dev("stop", 1)
    for path, content in saved_pages.items():
        path.write_bytes(content)
    orphaned_paths = set(saved_pages)
    assert orphaned_paths

    cluster.run_dev("start", 1)
    cluster.produce_lines("events", ["next"])
    wait_until(lambda: not orphaned_paths & list_files("tail"), "the deletion of the saved pages")
