"""Either process of a takeover fails at each of its messages, under load."""

import itertools

import pytest

from harness.commands import VRLOG, copy_as_new_build, wait_until
from harness.load import STOCK_TIMEOUTS, Load
from harness.scenarios.upgrade_faults import ACCEPTING_CLIENTS, make_faulty_binary
from harness.upgrade import get_linked_binary, upgrade_node

CAUGHT_UP = 4


@pytest.mark.parametrize("system_call, call_index, fault, has_clients", [
    ("flock", 1, "error=EIO", False),
    ("flock", 1, "signal=STOP", False),
    ("sendmsg", ACCEPTING_CLIENTS, "signal=KILL", False),
    ("recvmsg", 10, "signal=KILL", True),
    ("sendmsg", CAUGHT_UP, "signal=KILL", True),
])
def test_failed_successor_returns_node_and_blocks_build(cluster, second_binary, system_call,
                                                        call_index, fault, has_clients):
    cluster.create_topic("events", partition_count=6)
    binary = make_faulty_binary(cluster, second_binary, system_call, call_index, fault)
    arguments = ["--catch-up-timeout=3s"] if fault == "signal=STOP" else []
    with Load(cluster, "events", **STOCK_TIMEOUTS) as load:
        result = upgrade_node(cluster, 1, binary, *arguments, expected_status=1)
        assert "returned to its previous binary" in result.stderr
        assert cluster.get_running_binary(1) == get_linked_binary(cluster, 1) == VRLOG
        cluster.wait_until_healthy()
        total = load.finish_and_check()["total"]
    assert has_clients or total["error_count"] == 0, total["errors"]

    assert len(cluster.query_admin("upgrade", "status")["blocked_builds"]) == 1
    result = upgrade_node(cluster, 2, second_binary, "--timeout=1s", expected_status=1)
    assert "no restart permit" in result.stderr
    cluster.run_admin("upgrade", "resume")
    upgrade_node(cluster, 2, second_binary)
    cluster.run_admin("cluster", "verify")


def test_node_returns_to_deleted_binary(cluster, second_binary):
    deleted_binary = copy_as_new_build(VRLOG, cluster.directory / "deleted")
    upgrade_node(cluster, 1, deleted_binary)
    deleted_binary.unlink()
    upgrade_node(cluster, 1, make_faulty_binary(cluster, second_binary, "flock", 1),
                 expected_status=1)
    assert str(cluster.get_running_binary(1)) == f"{deleted_binary} (deleted)"
    cluster.wait_until_healthy()


def test_predecessor_dies_at_each_message(cluster, second_binary):
    def restart_and_check_health():
        cluster.run_dev("start", 1)
        return cluster.query_admin("cluster", "status", expected_status=None)["is_healthy"]

    cluster.create_topic("events", partition_count=3)
    serving_binaries = set()
    with Load(cluster, "events", producers=2) as load:
        for call_index in itertools.count(2):
            cluster.run_dev("kill", 1)
            binary = make_faulty_binary(cluster, VRLOG, "sendmsg", call_index)
            cluster.run_dev("start", "--binary", binary, 1)
            if upgrade_node(cluster, 1, second_binary, expected_status=None).returncode == 0:
                break
            wait_until(restart_and_check_health, "node 1 to serve again")
            serving_binaries.add(get_linked_binary(cluster, 1))
            assert call_index < 50, "the upgrade fails without a fault"
        load.finish_and_check()
    assert serving_binaries == {VRLOG, second_binary}
    cluster.run_admin("cluster", "verify")
