"""Minimal Kafka clients that only authenticate and request metadata."""

import asyncio
import functools
import hashlib
import hmac
import secrets
import ssl
import struct
from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from suite.processes import BenchmarkError, raise_descriptor_limit


def encode_request(api_key: int, version: int, body: bytes) -> bytes:
    return struct.pack(">ihhih", 10 + len(body), api_key, version, 0, 0) + body


MECHANISM = b"SCRAM-SHA-256"
# After version 0, each SASL token is a frame without a header.
SASL_HANDSHAKE = encode_request(17, 0, struct.pack(">h", len(MECHANISM)) + MECHANISM)
NO_ERROR = bytes(2)
CLIENT_TIMEOUT_S = 60
# A TLS handshake costs this process several milliseconds. If it started thousands at once, it would
# finish none within the servers' authentication_timeout.
MAX_CONNECTING_COUNT = 400

derive_key = functools.cache(hashlib.pbkdf2_hmac)
load_tls_context = functools.cache(ssl.create_default_context)


class Credentials(NamedTuple):
    ca_file: Path
    user: str
    password: bytes


def build_scram_proof(password: bytes, client_message: bytes, server_message: bytes) -> bytes:
    """Returns the client-final-message of RFC 5802."""
    nonce, salt, iteration_count = (field[2:] for field in server_message.split(b","))
    salted_password = derive_key("sha256", password, b64decode(salt), int(iteration_count))
    client_key = hmac.digest(salted_password, b"Client Key", "sha256")
    message = b"c=biws,r=" + nonce
    signature = hmac.digest(hashlib.sha256(client_key).digest(),
                            b",".join([client_message, server_message, message]), "sha256")
    return message + b",p=" + b64encode(bytes(map(int.__xor__, client_key, signature)))


class MetadataClient:
    async def connect_to(self, address: tuple[str, int], credentials: Credentials | None) -> None:
        """Without credentials, the connection has no TLS."""
        self.reader, self.writer = await asyncio.open_connection(
            *address, ssl=load_tls_context(cafile=credentials.ca_file) if credentials else None)
        if credentials:
            await self.exchange_frame(SASL_HANDSHAKE)
            message = f"n={credentials.user},r={secrets.token_hex(8)}".encode()
            challenge = await self.exchange_token(b"n,," + message)
            await self.exchange_token(build_scram_proof(credentials.password, message, challenge))

    async def exchange_frame(self, frame: bytes) -> bytes:
        self.writer.write(frame)
        size = int.from_bytes(await self.reader.readexactly(4), "big")
        return await self.reader.readexactly(size)

    async def exchange_token(self, token: bytes) -> bytes:
        return await self.exchange_frame(struct.pack(">i", len(token)) + token)

    async def request_leader(self, topic: str) -> int:
        """Requests the metadata of topic, and returns the leader of its first partition."""
        name = struct.pack(">h", len(topic)) + topic.encode()
        response = await self.exchange_frame(encode_request(3, 1, struct.pack(">i", 1) + name))
        _, separator, partitions = response.rpartition(NO_ERROR + name)
        if not separator:
            raise BenchmarkError(f"the metadata lacks topic={topic}")
        return int(struct.unpack_from(">11xi", partitions)[0])


def run_client_burst(addresses: Sequence[tuple[str, int]], credentials: Credentials | None,
                     topic: str) -> None:
    """Connects one client to each address, concurrently. Fails unless each gets the metadata."""
    connection_slots = asyncio.Semaphore(MAX_CONNECTING_COUNT if credentials else len(addresses))

    async def run_client(address: tuple[str, int]) -> None:
        client = MetadataClient()
        async with connection_slots:
            await client.connect_to(address, credentials)
        await client.request_leader(topic)
        client.writer.close()

    async def count_errors() -> Counter[str]:
        results = await asyncio.gather(
            *(asyncio.wait_for(run_client(address), CLIENT_TIMEOUT_S) for address in addresses),
            return_exceptions=True)
        return Counter(type(result).__name__ for result in results if result is not None)

    raise_descriptor_limit()
    if errors := asyncio.run(count_errors()):
        raise BenchmarkError(f"clients failed: {dict(errors)}")
