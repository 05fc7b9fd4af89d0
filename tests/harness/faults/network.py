"""Packet loss between the nodes of a cluster in a private network namespace.

All nodes use 127.0.0.1. Each runs with its own group ID, from which nftables marks the
connections that it opens. Clients keep reaching every node, so they also reach stale primaries.
"""

import contextlib
import itertools
from collections.abc import Iterable, Iterator

from harness.cluster import Cluster
from harness.commands import run_command
from harness.faults.namespaces import has_private_network

BASE_GROUP_ID = 60000

# The source and the destination node.
Link = tuple[int, int]


def make_links(sources: Iterable[int], destinations: Iterable[int]) -> list[Link]:
    return [link for link in itertools.product(sources, destinations) if link[0] != link[1]]


def add_reverse_links(links: list[Link]) -> list[Link]:
    return links + [(destination, source) for source, destination in links]


@contextlib.contextmanager
def drop_packets(cluster: Cluster, links: list[Link], loss_percent: int = 100,
                 condition: str = "") -> Iterator[None]:
    """condition is an nftables expression that selects the packets."""
    verdict = f"{condition} numgen random mod 100 <= {loss_percent - 1} drop"
    rules = []
    for source, destination in links:
        rules += [
            f"ct mark {source} tcp dport {cluster.get_kafka_port(destination) + 1} {verdict}",
            f"ct mark {destination} tcp sport {cluster.get_kafka_port(source) + 1} {verdict}"]
    replace_chain("input", rules)
    try:
        yield
    finally:
        replace_chain("input", [])


def mark_connections(node_ids: Iterable[int]) -> None:
    replace_chain("output", [
        f"tcp flags == syn meta skgid {BASE_GROUP_ID + node_id} ct mark set {node_id}"
        for node_id in node_ids])


def replace_chain(hook: str, rules: list[str]) -> None:
    assert has_private_network(), "packet filters need enter_network_namespace"
    run_command("nft", "-f", "-", input_text="\n".join([
        "add table ip faults",
        f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}",
        f"flush chain ip faults {hook}", *(f"add rule ip faults {hook} {rule}" for rule in rules),
        ""]))
