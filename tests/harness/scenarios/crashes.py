"""Reports a node's crash as a symptom."""

from harness.cluster import CRASH_PATTERN
from harness.symptoms import check_symptom


def check_no_crash(cluster):
    """Removes the crash lines from the logs, so that the teardown does not report them again."""
    crash_lines = []
    for node_id in cluster.node_ids:
        if CRASH_PATTERN.search(cluster.read_log(node_id)):
            cluster.run_dev("kill", node_id)
            log = cluster.read_log(node_id)
            crash_lines += CRASH_PATTERN.findall(log)
            log_path = cluster.get_node_directory(node_id) / "node.log"
            log_path.write_text(CRASH_PATTERN.sub("", log))
    with check_symptom():
        assert not crash_lines, crash_lines
