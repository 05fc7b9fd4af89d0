"""Packet loss between the nodes of a cluster in a private network namespace.

All nodes use 127.0.0.1. Each runs with its own group ID, from which nftables marks the
connections that it opens. Clients keep reaching every node, so they also reach stale primaries.
"""

import contextlib
import ctypes
import itertools
import os
from collections.abc import Iterable, Iterator

from harness.cluster import Cluster
from harness.commands import run_command

CLONE_NEWNET = 0x40000000
NAMESPACE_PATH = "/proc/thread-self/ns/net"
INITIAL_NAMESPACE = os.readlink(NAMESPACE_PATH)
BASE_GROUP_ID = 60000

# The source and the destination node.
Link = tuple[int, int]


def call_libc(function_name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}{arguments} failed")


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Moves the calling thread, and the processes that it starts, to a new namespace."""
    with open(NAMESPACE_PATH, "rb") as previous_namespace:
        call_libc("unshare", CLONE_NEWNET)
        try:
            run_command("ip", "link", "set", "lo", "up")
            yield
        finally:
            call_libc("setns", previous_namespace.fileno(), CLONE_NEWNET)


def has_private_network() -> bool:
    return os.readlink(NAMESPACE_PATH) != INITIAL_NAMESPACE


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
