"""Binaries that are too old, too new or defective. patches/ holds the defects."""

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.releases.release_binaries import (PREVIOUS_FORMAT, PREVIOUS_RELEASE,
                                               get_defective_build, get_newest_format)
from harness.releases.release_cluster import REFUSED, hash_directory

TOO_NEW = get_defective_build("without-format-1")


def expect_refused_start(cluster, binary, node_id):
    """Returns the log. The data directory must be unchanged."""
    directory = cluster.get_data_directory(node_id)
    expected_hashes = hash_directory(directory)
    config = cluster.get_node_directory(node_id) / "node.toml"
    result = run_command(binary, "node", "start", "--config", config, expected_status=REFUSED,
                         timeout=60)
    assert hash_directory(directory) == expected_hashes
    return result.stderr


@pytest.mark.parametrize("format_version, wrong_binary, expected_texts", [
    (None, PREVIOUS_RELEASE, ["[1, 8]", "upgrade revert"]),
    (1, TOO_NEW, ["[2, 8]", "release"]),
    (PREVIOUS_FORMAT, get_defective_build("unversioned-field"),
     ["fingerprint", "format version=1"]),
], ids=["too-old", "too-new", "unversioned-field"])
def test_refusal_at_preflight_boot_and_join(start_release, format_version, wrong_binary,
                                            expected_texts):
    cluster = start_release(VRLOG, format_version=format_version)
    cluster.wait_until_settled()
    reasons = [cluster.expect_refused_roll(wrong_binary, 3)]
    cluster.run_dev("kill", 3)
    reasons.append(run_command(wrong_binary, "storage", "check", cluster.get_data_directory(3),
                               expected_status=REFUSED).stderr)
    reasons.append(expect_refused_start(cluster, wrong_binary, 3))
    cluster.start_nodes(3, binary=VRLOG)

    cluster.wipe_node(3)
    reasons.append(expect_refused_start(cluster, wrong_binary, 3))
    assert "event=replica_created" not in reasons[-1]
    cluster.start_nodes(3, binary=VRLOG)
    for reason in reasons:
        assert all(text in reason for text in expected_texts), reason
    assert not any("invalid_peer_frame" in cluster.read_log(node) for node in cluster.node_ids)
    cluster.finish_and_verify()


@pytest.mark.bug(5601)
def test_this_build_leaves_nothing_after_a_refused_join(start_cluster):
    cluster = start_cluster(3, "--binary", get_defective_build("unversioned-field"))
    cluster.wipe_node(3)
    for _ in range(20):
        assert "fingerprint" in expect_refused_start(cluster, VRLOG, 3)


@pytest.mark.bug(5601)
def test_file_that_a_refused_join_of_the_oldest_release_leaves_is_erased(cluster):
    path = cluster.get_data_directory(3) / "peer-generations.frame"
    content = path.read_bytes()
    cluster.wipe_node(3)
    path.write_bytes(content)
    other_path = path.with_name("metadata.frame")
    other_path.write_bytes(content)
    assert "all four copies" in expect_refused_start(cluster, VRLOG, 3)
    other_path.unlink()
    cluster.run_dev("start", 3)
    cluster.wait_until_idle()
    assert cluster.read_log(3).count("event=directory_formatted") == 2


def test_dev_refuses_a_release_before_the_support_window(start_cluster, tmp_path):
    binary = tmp_path / "vrlog-1.4.0"
    binary.write_text("""#!/bin/sh\necho '{"version": "1.4.0", "max_format_version": 6}'\n""")
    binary.chmod(0o755)
    cluster = start_cluster(1)
    cluster.run_dev("stop", 1)
    for command in (["start", 1], ["up"]):
        result = cluster.run_dev(*command, "--binary", binary, expected_status=REFUSED)
        assert "roll every node to 1.5.0 first" in result.stderr


def test_release_that_needs_an_unfinalized_format(start_release):
    cluster = start_release(PREVIOUS_RELEASE, format_version=1)
    cluster.roll_nodes(VRLOG)
    assert "not finalized" in cluster.run_admin("cluster", "status").stdout
    cluster.run_dev("stop", 3)
    assert "upgrade finalize" in expect_refused_start(cluster, TOO_NEW, 3)
    cluster.start_nodes(3, binary=VRLOG)
    cluster.wipe_node(3)
    assert "upgrade finalize" in expect_refused_start(cluster, TOO_NEW, 3)
    cluster.start_nodes(3, binary=VRLOG)
    cluster.change_format("finalize", 2, "--format-version=2")
    cluster.roll_nodes(TOO_NEW)
    cluster.finish_and_verify()


@pytest.mark.parametrize("format_version", [5, 6])
@pytest.mark.parametrize("wrong_nodes", [[1], [1, 2]], ids=["minority", "majority"])
def test_rollback_restores_state_that_a_build_derived_differently(start_release, wrong_nodes,
                                                                  format_version):
    def get_stored_size():
        return cluster.list_partitions("lines")[0]["stored_bytes"]

    def list_mismatches():
        return cluster.get_upgrade_status()["digest_mismatches"]

    def are_primaries_preferred():
        partitions = cluster.list_partitions("events") + cluster.list_partitions("lines")
        status = cluster.query_admin("cluster", "status", expected_status=None)
        return (status["control_primary"] == 1
                and all(item["leader"] == item["replicas"][0] for item in partitions))

    binary = get_defective_build("divergent")
    cluster = start_release(PREVIOUS_RELEASE, format_version=format_version)
    # The repair needs one member that has only run the build to which the others return.
    if 2 not in wrong_nodes:
        cluster.roll_nodes(VRLOG, 3)
    cluster.create_topic("lines")
    cluster.produce_lines("lines", ["line"])
    batch_size = wait_until(get_stored_size, "the size of one batch")
    # Restart permits would stop the build at its first node.
    cluster.run_dev("kill", *wrong_nodes)
    cluster.run_dev("start", "--binary", binary, *wrong_nodes)
    wait_until(are_primaries_preferred, "the preferred primaries")
    cluster.produce_lines("lines", ["line"])
    wait_until(lambda: "lines" in str(list_mismatches()), "a digest mismatch")
    assert "state digests" in cluster.expect_refused_change("finalize")
    result = cluster.run_dev("roll", "--binary", binary, "--timeout=1s", 3, expected_status=1)
    assert "only a rollback" in result.stderr
    cluster.run_admin("cluster", "verify", expected_status=1)

    cluster.roll_nodes(PREVIOUS_RELEASE, *wrong_nodes)
    wait_until(lambda: not list_mismatches(), "equal digests")
    for node_ids in ([1, 2, 3], [2, 3, 1], [3, 1, 2]):
        cluster.move_partition(0, node_ids, "lines")
        # From format 6, stored_bytes can be the size of the compressed files instead.
        assert format_version >= 6 or get_stored_size() == 2 * batch_size
    cluster.roll_nodes(VRLOG)
    cluster.change_format("finalize", get_newest_format())
    cluster.finish_and_verify()


@pytest.mark.parametrize("crashes_primary", [False, True])
def test_crashing_release_is_rolled_back_without_a_control_quorum(start_release, crashes_primary):
    def has_crashed(node_id):
        return cluster.run_admin("node", "status", node_id=node_id, expected_status=None).returncode

    cluster = start_release(VRLOG, 6, format_version=PREVIOUS_FORMAT)
    control_nodes = cluster.query_admin("cluster", "status")["control_nodes"]
    # A control primary that crashes may not tell a node outside its group the topic.
    other_node = max(set(cluster.node_ids) - set(control_nodes))
    node_ids = control_nodes[:2] if crashes_primary else [*control_nodes[1:], other_node]
    assert len(control_nodes) == 3
    cluster.roll_nodes(get_defective_build("crashing"), *node_ids)
    cluster.wait_for_status(is_healthy=True, control_primary=control_nodes[0])
    cluster.run_admin("topic", "create", "crash", "--timeout=3s", expected_status=None)
    wait_until(lambda: all(map(has_crashed, node_ids)), f"nodes {node_ids} to crash")
    cluster.run_dev("start", *node_ids, expected_status=1)
    cluster.roll_nodes(VRLOG, *node_ids)
    cluster.finish_and_verify()
