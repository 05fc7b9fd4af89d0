"""Thousands of TLS and SCRAM clients in one process.

Real clients compute in parallel. So that this process never delays its clients beyond their
timeouts, it computes each ClientHello in advance, and repeats one that the node has not answered.
"""

import heapq
import os
import random
import secrets
import select
import socket
import ssl
import struct
import time
from collections.abc import Callable, Generator
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import TypeVar

from suite.connections import API_VERSIONS, METADATA, create_socket
from suite.metadata_clients import SASL_HANDSHAKE, build_scram_proof
from suite.security import USER

# The Java client's first socket.connection.setup.timeout.ms, which it varies by 20%.
SETUP_TIMEOUT_S = 10
RECONNECTION_TIMEOUT_S = 150
READ_SIZE = 16_384

Value = TypeVar("Value")


class Client:
    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = tls_context.wrap_bio(self.input, self.output)
        with suppress(ssl.SSLWantReadError):
            self.session.do_handshake()
        # Empty once the node has answered it.
        self.client_hello = self.output.read()

    def start_attempt(self, source_index: int, port: int, password: bytes) -> None:
        self.connection = create_socket(source_index)
        self.connection.setblocking(False)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection.connect_ex(("127.0.0.1", port))
        self.deadline = time.monotonic() + SETUP_TIMEOUT_S * random.uniform(0.8, 1.2)
        self.coroutine = self.request_metadata(password)

    def request_metadata(self, password: bytes) -> Generator[None, None, None]:
        """Yields whenever it needs an event of the connection."""
        self.connection.sendall(self.client_hello)
        yield from self.complete_operation(self.session.do_handshake)
        yield from self.exchange_frame(API_VERSIONS)
        yield from self.exchange_frame(SASL_HANDSHAKE)
        message = f"n={USER},r={secrets.token_hex(8)}".encode()
        challenge = yield from self.exchange_token(b"n,," + message)
        yield from self.exchange_token(build_scram_proof(password, message, challenge))
        yield from self.exchange_frame(METADATA)

    def exchange_token(self, token: bytes) -> Generator[None, None, bytes]:
        return self.exchange_frame(struct.pack(">i", len(token)) + token)

    def exchange_frame(self, frame: bytes) -> Generator[None, None, bytes]:
        self.session.write(frame)
        response = b""
        while len(response) < 4 + int.from_bytes(response[:4], "big"):
            response += yield from self.complete_operation(lambda: self.session.read(READ_SIZE))
        return response[4:]

    def complete_operation(self, operation: Callable[[], Value]) -> Generator[None, None, Value]:
        while True:
            with suppress(ssl.SSLWantReadError):
                if (result := operation()) == b"":
                    raise ConnectionResetError
                return result
            if self.output.pending:
                self.connection.sendall(self.output.read())
            try:
                if not self.input.write(self.connection.recv(READ_SIZE)):
                    raise ConnectionResetError
                self.client_hello = b""
            except BlockingIOError:
                yield


def connect_clients(process_index: int, cpu: int, port: int, count: int, password: bytes,
                    pipe: Connection) -> None:
    """Reports its readiness on pipe. At a message, it connects count clients, which retry after a
    failure, and answers with the number that got the metadata. They then stay connected."""
    def start_attempt(client: Client) -> None:
        client.start_attempt(process_index, port, password)
        poller.register(client.connection, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)
        pending_clients[client.connection.fileno()] = client
        heapq.heappush(deadlines, (client.deadline, client.connection.fileno()))

    def restart_attempt(descriptor: int) -> None:
        client = pending_clients.pop(descriptor)
        client.connection.close()
        start_attempt(client if client.client_hello else Client(tls_context))

    os.sched_setaffinity(0, [cpu])
    # Verifying the certificate chain would add no work for the node.
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname = False
    tls_context.verify_mode = ssl.CERT_NONE
    clients = [Client(tls_context) for _ in range(count)]
    pending_clients: dict[int, Client] = {}
    deadlines: list[tuple[float, int]] = []
    poller = select.epoll()
    pipe.send(None)
    pipe.recv()
    end_time = time.monotonic() + RECONNECTION_TIMEOUT_S
    while clients:
        start_attempt(clients.pop())
    while pending_clients and time.monotonic() < end_time:
        for descriptor, _ in poller.poll(0.01, 16):
            try:
                next(pending_clients[descriptor].coroutine)
            except StopIteration:
                poller.unregister(descriptor)
                clients.append(pending_clients.pop(descriptor))
            except OSError:
                restart_attempt(descriptor)
        while deadlines and deadlines[0][0] <= time.monotonic():
            deadline, descriptor = heapq.heappop(deadlines)
            if descriptor in pending_clients and pending_clients[descriptor].deadline == deadline:
                restart_attempt(descriptor)
    pipe.send(len(clients))
    pipe.recv()
