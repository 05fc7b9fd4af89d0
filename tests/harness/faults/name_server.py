"""Mock name servers, for a private network namespace."""

import contextlib
import socket
import struct
from collections.abc import Iterator

from harness.faults import namespaces
from harness.faults.background import repeat_in_background

ANSWERING_ADDRESS = "127.0.0.1"
SILENT_ADDRESS = "127.0.0.2"
HEADER_SIZE = 12
TYPE_A = 1


def encode_answer(query: bytes) -> bytes:
    """Gives every name the address 127.0.0.1, and no other."""
    name_end = query.index(0, HEADER_SIZE) + 1
    answer_count = int(struct.unpack_from(">H", query, name_end)[0] == TYPE_A)
    record = struct.pack(">HHHIH4s", 0xC000 | HEADER_SIZE, TYPE_A, 1, 0, 4,
                         socket.inet_aton("127.0.0.1"))
    return (query[:2] + struct.pack(">5H", 0x8180, 1, answer_count, 0, 0)
            + query[HEADER_SIZE:name_end + 4] + record * answer_count)


@contextlib.contextmanager
def run_name_servers() -> Iterator[None]:
    def answer_query() -> None:
        with contextlib.suppress(TimeoutError):
            query, client = server.recvfrom(512)
            server.sendto(encode_answer(query), client)

    assert namespaces.has_private_network()
    with (socket.socket(type=socket.SOCK_DGRAM) as server,
          socket.socket(type=socket.SOCK_DGRAM) as silent_server):
        server.bind((ANSWERING_ADDRESS, 53))
        silent_server.bind((SILENT_ADDRESS, 53))
        server.settimeout(0.1)
        with repeat_in_background(answer_query, 0):
            yield
