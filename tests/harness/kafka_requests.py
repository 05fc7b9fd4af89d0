"""Single requests of kafka-python's protocol classes on a socket."""

import socket
import struct
from typing import Any


def write_request(connection: socket.socket, request: Any) -> None:
    frame = struct.pack(">hhih", request.API_KEY, request.API_VERSION, 1, -1) + request.encode()
    connection.sendall(struct.pack(">I", len(frame)) + frame)


def read_response(connection: socket.socket, request: Any) -> Any:
    """Requires that no other request is in flight."""
    with connection.makefile("rb") as stream:
        stream.read(8)
        return request.RESPONSE_TYPE.decode(stream)
