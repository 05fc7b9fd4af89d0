"""What the disk, the loopback interface and the CPUs allow any replicated log."""

import json
import multiprocessing
import os
import socket
import statistics
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from suite.processes import capture_output, measure_seconds

WRITER_COUNT = 3
# About the sizes of a Produce request with one 100-byte record, and of its response.
REQUEST = bytes(220)
RESPONSE = bytes(60)


@dataclass(frozen=True)
class Roofline:
    write_ms: dict[int, float]
    round_trip_ms: dict[int, float]
    disk_bytes_per_second: float
    socket_cpu_us: float

    def get_latency_ms(self, percentile: int) -> float:
        """Two round trips and one durable write."""
        return 2 * self.round_trip_ms[percentile] + self.write_ms[percentile]

    def format_text(self) -> str:
        lines = [f"p{percentile}: {self.get_latency_ms(percentile):.3f} ms = 2 round trips of "
                 f"{self.round_trip_ms[percentile]:.3f} ms + a durable write of "
                 f"{self.write_ms[percentile]:.3f} ms" for percentile in self.write_ms]
        lines.append(f"disk: {self.disk_bytes_per_second / 1e6:,.0f} MB/s of durable 1 MiB writes")
        lines.append(f"sockets: {self.socket_cpu_us:.1f} us of kernel time for a receive and a "
                     f"send, or {1e6 / self.socket_cpu_us:,.0f} unpipelined requests/s a core")
        return "\n  ".join(["Roofline", *lines])


def run_fio(directory: Path, block_size: str, duration_s: float, operation: str = "write",
            *options: str) -> Any:
    """Returns the statistics of direct I/O on prewritten files. Writes are durable."""
    output = capture_output(
        "fio", "--name=roofline", f"--directory={directory}", f"--numjobs={WRITER_COUNT}",
        f"--rw={operation}", f"--bs={block_size}", "--size=128M", "--overwrite=1",
        "--fallocate=none", "--direct=1", "--sync=dsync", "--time_based",
        f"--runtime={duration_s * 1000:.0f}ms", "--unlink=1", "--group_reporting",
        "--output-format=json", *options)
    return json.loads(output)["jobs"][0][operation]


def measure_read_bytes_per_second(directory: Path) -> int:
    return int(run_fio(directory, "1M", 2, "read", "--ioengine=libaio", "--iodepth=4")["bw_bytes"])


def connect_sockets(stack: ExitStack) -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = stack.enter_context(socket.create_connection(listener.getsockname()))
        return client, stack.enter_context(listener.accept()[0])


def serve_requests(sockets: list[socket.socket], round_count: int, cpu: int) -> None:
    os.sched_setaffinity(0, {cpu})
    for _ in range(round_count):
        for connection in sockets:
            connection.recv(len(REQUEST))
            connection.send(RESPONSE)


def exchange_requests(connection_count: int, round_count: int) -> tuple[list[float], float]:
    """Returns the seconds of each round of one request on each connection, and the server's kernel
    seconds per request. The client and the server have different CPUs."""
    cpus = os.sched_getaffinity(0)
    with ExitStack() as stack:
        clients, servers = zip(*(connect_sockets(stack) for _ in range(connection_count)))

        def run_round() -> None:
            for client in clients:
                client.send(REQUEST)
            for client in clients:
                client.recv(len(RESPONSE))

        initial_kernel_seconds = os.times().children_system
        server = multiprocessing.get_context("fork").Process(
            target=serve_requests, args=(servers, round_count, min(cpus)), daemon=True)
        server.start()
        stack.callback(os.sched_setaffinity, 0, cpus)
        os.sched_setaffinity(0, {max(cpus)})
        durations = [measure_seconds(run_round) for _ in range(round_count)]
        server.join()
    kernel_seconds = os.times().children_system - initial_kernel_seconds
    return durations, kernel_seconds / connection_count / round_count


def measure_roofline(directory: Path, duration_s: float) -> Roofline:
    write_ns = run_fio(directory, "4k", duration_s)["clat_ns"]["percentile"]
    round_trip_s = statistics.quantiles(exchange_requests(1, 10_000)[0], n=100)
    return Roofline(
        write_ms={percentile: write_ns[f"{percentile:f}"] / 1e6 for percentile in (50, 99)},
        round_trip_ms={percentile: round_trip_s[percentile - 1] * 1e3 for percentile in (50, 99)},
        disk_bytes_per_second=run_fio(directory, "1M", duration_s)["bw_bytes"],
        socket_cpu_us=exchange_requests(168, 1000)[1] * 1e6)
