"""Measures the round trips and the durable write that every append needs."""

import mmap
import os
import re
import socket
import ssl
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from fleet.histogram import Histogram, widen_buckets
from fleet.plan import ADMIN_PORT_OFFSET, ECHO_PORT_OFFSET, Machine, sleep_until
from suite.roofline import REQUEST, RESPONSE

BLOCK_SIZE = 4096
BLOCK_COUNT = 2048
SAMPLE_INTERVAL_S = 0.002
CONNECT_TIMEOUT_S = 30
NODE_HISTOGRAMS = ("append_latency", "wal_write_latency")


def scrape_metrics(machine: Machine) -> str:
    context = ssl.create_default_context(cafile=machine.plan_directory / "ca.crt")
    context.load_cert_chain(machine.plan_directory / "admin.crt",
                            machine.plan_directory / "admin.key")
    address = machine.plan.format_addresses([machine.host], ADMIN_PORT_OFFSET)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    with opener.open(f"https://{address}/metrics", timeout=CONNECT_TIMEOUT_S) as response:
        return str(response.read().decode())


def subtract_histograms(name: str, earlier_metrics: str, later_metrics: str) -> Histogram:
    """Returns the samples that the node has added to one histogram between two scrapes."""
    pattern = re.compile(rf'^vrlog_{name}_seconds_bucket{{le="([\d.e-]+)"}} (\d+)', re.MULTILINE)
    histogram: Histogram = []
    lower_count = 0
    for (bound, earlier), (_, later) in zip(pattern.findall(earlier_metrics),
                                            pattern.findall(later_metrics)):
        count = int(later) - int(earlier)
        if count > lower_count:
            histogram.append((float(bound) * 1000, count - lower_count))
        lower_count = count
    return histogram


def sample_latency(operation: Callable[[int], object], duration_s: float) -> Histogram:
    """Calls operation with the index of each sample."""
    samples: Histogram = []
    deadline = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline or not samples:
        operation(len(samples))
        samples.append(((time.monotonic() - start_time) * 1000, 1))
        time.sleep(SAMPLE_INTERVAL_S)
    return widen_buckets(samples, 1.016)


def measure_writes(path: Path, duration_s: float) -> Histogram:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_DIRECT | os.O_DSYNC)
    try:
        # Anonymous mappings have the alignment that O_DIRECT requires.
        os.pwrite(descriptor, mmap.mmap(-1, BLOCK_SIZE * BLOCK_COUNT), 0)
        block = mmap.mmap(-1, BLOCK_SIZE)
        block.write(os.urandom(BLOCK_SIZE))
        return sample_latency(
            lambda index: os.pwrite(descriptor, block, index % BLOCK_COUNT * BLOCK_SIZE),
            duration_s)
    finally:
        os.close(descriptor)
        path.unlink()


def answer_requests(listener: socket.socket) -> None:
    with listener, listener.accept()[0] as connection:
        while connection.recv(len(REQUEST), socket.MSG_WAITALL):
            connection.sendall(RESPONSE)


def connect_with_retries(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return socket.create_connection(address, CONNECT_TIMEOUT_S)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def measure_roofline(machine: Machine, volume: Path, label: str, start_time: float,
                     duration: float) -> None:
    """Measure round trips to the next server, and then durable 4 KiB writes.

    The result includes the node's own latencies of appends and WAL writes in that time.
    """
    plan = machine.plan
    listener = socket.create_server(plan.get_listen_address(machine.host, ECHO_PORT_OFFSET))
    responder = threading.Thread(target=answer_requests, args=[listener], daemon=True)
    responder.start()
    next_host = list(plan.servers)[plan.get_node_id(machine.host) % len(plan.servers)]
    earlier_metrics = scrape_metrics(machine)
    sleep_until(start_time)
    with connect_with_retries(plan.get_address(next_host, ECHO_PORT_OFFSET)) as connection:
        def exchange_request(_: int) -> None:
            connection.sendall(REQUEST)
            if not connection.recv(len(RESPONSE)):
                raise ConnectionError(f"host={next_host} closed the connection")

        round_trips = sample_latency(exchange_request, duration)
    responder.join(CONNECT_TIMEOUT_S + duration)
    writes = measure_writes(volume / f"roofline-{machine.host}", duration)
    later_metrics = scrape_metrics(machine)
    machine.record_event("roofline", label=label, round_trip=round_trips, write=writes, **{
        name: subtract_histograms(name, earlier_metrics, later_metrics)
        for name in NODE_HISTOGRAMS})
