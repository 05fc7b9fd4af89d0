"""The state of topics means the same to 1.5.0, as keys, and at the newest format, as fields."""

from harness.commands import VRLOG
from harness.releases.release_binaries import OLDEST_FORMAT, OLDEST_RELEASE, get_newest_format

STATE_KEYS = ("name", "deleted_name", "mirror_state", "promotion_count", "enforced_retention",
              "config")


def change_topics(cluster, prefix):
    deleted, renamed, purged, shortened, promoted, target = names = [
        f"{prefix}-{index}" for index in range(6)]
    for name in names:
        cluster.create_topic(name)
    for name in (deleted, renamed):
        cluster.run_admin("topic", "delete", name)
    cluster.run_admin("topic", "undelete", renamed, "--as", f"{prefix}-restored")
    cluster.run_admin("topic", "delete", purged, "--purge")
    cluster.run_admin("topic", "alter", shortened, "--config=retention.ms=1h")
    for name in (promoted, target):
        cluster.run_admin("topic", "demote", name)
    cluster.run_admin("topic", "promote", promoted, "--force")


def read_states(cluster):
    topics = [topic for option in ([], ["--deleted"])
              for topic in cluster.query_admin("topic", "list", *option)["topics"]]
    return [{key: topic.get(key) for key in STATE_KEYS} for topic in topics]


def test_state_survives_a_roll_a_finalize_a_revert_and_a_rollback(start_release):
    cluster = start_release(OLDEST_RELEASE, digest_interval="200ms", record_deletion_delay="1h")
    change_topics(cluster, "previous")
    states = read_states(cluster)
    assert any(state["enforced_retention"] for state in states)
    # Each permit ends only after both releases have compared digests of the encoded metadata.
    cluster.roll_nodes(VRLOG)
    cluster.change_format("finalize", get_newest_format())
    assert read_states(cluster) == states

    change_topics(cluster, "newest")
    states = read_states(cluster)
    cluster.run_dev("kill", *cluster.node_ids)
    cluster.start_nodes(*cluster.node_ids)
    cluster.change_format("revert", OLDEST_FORMAT)
    cluster.roll_nodes(OLDEST_RELEASE)
    assert read_states(cluster) == states
    assert not any("event=digest_mismatch" in cluster.read_log(node) for node in cluster.node_ids)
    cluster.finish_and_verify()
