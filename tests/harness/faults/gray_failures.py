"""Faults that make nodes of a NamespaceCluster slow without stopping them."""

import contextlib
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

from harness.commands import run_command, wait_until
from harness.faults.loop_disk import LoopDisk
from harness.faults.namespace_cluster import NamespaceCluster, run_ip_commands


@contextlib.contextmanager
def repeat_in_thread(action: Callable[[], None]) -> Iterator[None]:
    def repeat_action() -> None:
        while not stop_event.is_set():
            action()

    stop_event = threading.Event()
    thread = threading.Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@contextlib.contextmanager
def limit_link(cluster: NamespaceCluster, node_id: int) -> Iterator[None]:
    """Limits each direction to 10 Mbit/s."""
    def change_queues(verb: str, *arguments: str) -> None:
        run_command("tc", "qdisc", verb, "dev", cluster.get_link_name(node_id), "root", *arguments)
        with cluster.enter_node(node_id):
            run_command("tc", "qdisc", verb, "dev", "eth0", "root", *arguments)

    change_queues("add", "tbf", "rate", "10mbit", "burst", "32k", "latency", "50ms")
    yield
    change_queues("delete")


@contextlib.contextmanager
def drop_packets(cluster: NamespaceCluster, node_id: int) -> Iterator[None]:
    """Drops 10% in each direction, on the bridge, where the sender's TCP gets no error."""
    table = f"bridge loss{node_id}"
    rules = "".join(f"{field} {cluster.get_link_name(node_id)} numgen random mod 10 0 drop;"
                    for field in ("iifname", "oifname"))
    run_command("nft", "-f", "-", input_text=(
        f"table {table} {{ chain loss {{ type filter hook forward priority 0; {rules} }}; }}\n"))
    yield
    run_command("nft", f"delete table {table}")


@contextlib.contextmanager
def delay_packets(cluster: NamespaceCluster, node_id: int) -> Iterator[None]:
    """Adds 100 ms to each round trip. It uses VDE, because not every kernel has netem."""
    def start_process(*command: str) -> None:
        process = cleanup.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
        cleanup.callback(process.kill)

    bridge, inner_tap, outer_tap = (f"{name}{node_id}" for name in ("delay", "inner", "outer"))
    directory = cluster.directory / bridge
    with contextlib.ExitStack() as cleanup:
        run_ip_commands(f"link add {bridge} up type bridge",
                        f"tuntap add {inner_tap} mode tap", f"tuntap add {outer_tap} mode tap",
                        f"link set {inner_tap} up master {bridge}",
                        f"link set {outer_tap} up master bridge0")
        cleanup.callback(run_ip_commands,
                         *(f"link delete {name}" for name in (bridge, inner_tap, outer_tap)))
        start_process("vde_switch", "--hub", "--tap", inner_tap, "--sock", str(directory))
        wait_until((directory / "ctl").exists, "vde_switch to listen")
        start_process("wirefilter", "-v", f"{directory}:tap://{outer_tap}", "-d", "50")
        wait_until(lambda: "NO-CARRIER" not in subprocess.check_output(["ip", "link"], text=True),
                   "wirefilter to connect")
        cluster.set_links([node_id], f"master {bridge}")
        yield
        cluster.set_links([node_id], "master bridge0")


def limit_processor(cluster: NamespaceCluster,
                    node_id: int) -> contextlib.AbstractContextManager[None]:
    """The node runs for 5 ms of every 100."""
    def pause_node() -> None:
        cluster.signal_nodes([node_id], signal.SIGSTOP)
        time.sleep(0.095)
        cluster.signal_nodes([node_id], signal.SIGCONT)
        time.sleep(0.005)

    return repeat_in_thread(pause_node)


def limit_disk(disk: LoopDisk) -> contextlib.AbstractContextManager[None]:
    """The disk admits the waiting writes 30 times a second."""
    def delay_writes() -> None:
        with disk.block_writes():
            time.sleep(1 / 30)
        time.sleep(0.0005)

    return repeat_in_thread(delay_writes)
