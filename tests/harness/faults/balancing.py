"""Gives automatic balancing work, and waits for its result."""

from typing import Any

from harness.commands import wait_until
from harness.faults.cluster import FaultCluster

TIMEOUT_SECONDS = 300


def enable_balancing(cluster: FaultCluster) -> None:
    cluster.run_admin("cluster", "alter", "--config=auto.balance.enable=true",
                      "--config=auto.balance.delay.ms=2s")


def unbalance_topic(cluster: FaultCluster, topic: str, node_ids: list[int]) -> None:
    """Moves every partition to node_ids, and returns once automatic balancing moves one back."""
    def is_unbalanced() -> bool:
        return all(members == sorted(node_ids) for members in cluster.list_members(topic))

    for index in range(len(cluster.list_members(topic))):
        wait_until(lambda: "error" not in cluster.call_node(
            1, "partition.move", topic=topic, partition=index, nodes=node_ids),
            f"the start of the move of partition={index}", TIMEOUT_SECONDS)
    wait_until(is_unbalanced, f"the moves to {node_ids=}", TIMEOUT_SECONDS)
    cluster.run_admin("partition", "unpin", topic)
    wait_until(lambda: not is_unbalanced(), "an automatic move", TIMEOUT_SECONDS)


def wait_until_balanced(cluster: FaultCluster, topic: str) -> None:
    """topic must have enough partitions for a replica on every node."""
    def is_balanced() -> bool:
        status.update(cluster.call_node(1, "rebalance.status"))
        return bool(status.get("auto_balance", {}).get("state") == "balanced"
                    and status["moving_group_count"] == 0
                    and set().union(*cluster.list_members(topic)) == set(cluster.node_ids))

    status: dict[str, Any] = {}
    try:
        wait_until(is_balanced, "a balanced cluster", TIMEOUT_SECONDS)
    except AssertionError as error:
        error.add_note(f"{status=}")
        raise
