"""Reserves ranges of loopback ports for tests that run in parallel."""

import contextlib
import random
import socket
from collections.abc import Iterator

# The ports are below Linux's ephemeral range, so no outgoing connection takes one while its node
# is down.
FIRST_PORT = 20000
END_PORT = 32000
BLOCK_SIZE = 100


def lock_ports(base_port: int, port_count: int) -> contextlib.ExitStack:
    """Raises OSError if a port is in use or another test has locked its block."""
    with contextlib.ExitStack() as locks:
        for port in range(base_port, base_port + port_count):
            if port % BLOCK_SIZE == 0:
                locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0vrlog-ports-{port}")
            socket.create_server(("127.0.0.1", port)).close()
        held_locks = locks.pop_all()
    return held_locks


@contextlib.contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yields the first of port_count consecutive free ports."""
    candidates = range(FIRST_PORT, END_PORT - port_count, BLOCK_SIZE)
    for base_port in random.SystemRandom().sample(candidates, len(candidates)):
        try:
            locks = lock_ports(base_port, port_count)
        except OSError:
            continue
        with locks:
            yield base_port
        return
    raise RuntimeError(f"no {port_count} consecutive free ports from {FIRST_PORT} to {END_PORT}")
