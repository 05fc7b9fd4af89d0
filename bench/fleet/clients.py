"""A burst of new clients, each of which authenticates and requests the metadata of all topics."""

import asyncio
import functools
import hashlib
import hmac
import random
import secrets
import ssl
import struct
import time
from base64 import b64decode, b64encode
from collections import Counter
from pathlib import Path

from fleet.plan import KAFKA_PORT_OFFSET, TOPIC_PREFIX, USER, load_plan, sleep_until
from suite.connections import encode_request, raise_descriptor_limit
from suite.processes import BenchmarkError

MECHANISM = b"SCRAM-SHA-256"
# After version 0, each SASL token is a frame without a header.
SASL_HANDSHAKE = encode_request(17, 0, struct.pack(">h", len(MECHANISM)) + MECHANISM)
METADATA_OF_ALL_TOPICS = encode_request(3, 1, struct.pack(">i", -1))
CLIENT_TIMEOUT_S = 30

derive_key = functools.cache(hashlib.pbkdf2_hmac)


def build_scram_proof(password: bytes, client_message: bytes, server_message: bytes) -> bytes:
    """Returns the client-final-message of RFC 5802."""
    nonce, salt, iteration_count = (field[2:] for field in server_message.split(b","))
    salted_password = derive_key("sha256", password, b64decode(salt), int(iteration_count))
    client_key = hmac.digest(salted_password, b"Client Key", "sha256")
    message = b"c=biws,r=" + nonce
    signature = hmac.digest(hashlib.sha256(client_key).digest(),
                            b",".join([client_message, server_message, message]), "sha256")
    return message + b",p=" + b64encode(bytes(map(int.__xor__, client_key, signature)))


async def request_metadata(host: str, port: int, context: ssl.SSLContext, password: bytes) -> None:
    reader, writer = await asyncio.open_connection(host, port, ssl=context)

    async def exchange_frame(frame: bytes) -> bytes:
        writer.write(frame)
        return await reader.readexactly(int.from_bytes(await reader.readexactly(4), "big"))

    async def exchange_token(token: bytes) -> bytes:
        return await exchange_frame(struct.pack(">i", len(token)) + token)

    try:
        await exchange_frame(SASL_HANDSHAKE)
        client_message = f"n={USER},r={secrets.token_hex(8)}".encode()
        server_message = await exchange_token(b"n,," + client_message)
        await exchange_token(build_scram_proof(password, client_message, server_message))
        if TOPIC_PREFIX.encode() not in await exchange_frame(METADATA_OF_ALL_TOPICS):
            raise BenchmarkError(f"the metadata from host={host} has no topic")
    finally:
        writer.close()


def connect_clients(plan_directory: Path, client_count: int, start_time: float) -> None:
    """Connect new clients to random servers, all at once, and request metadata."""
    plan = load_plan(plan_directory)
    context = ssl.create_default_context(cafile=plan_directory / "ca.crt")
    password = (plan_directory / "password").read_bytes()
    port = plan.base_port + KAFKA_PORT_OFFSET

    async def count_errors() -> Counter[str]:
        results = await asyncio.gather(
            *(asyncio.wait_for(request_metadata(host, port, context, password), CLIENT_TIMEOUT_S)
              for host in random.choices(list(plan.servers), k=client_count)),
            return_exceptions=True)
        return Counter(type(result).__name__ for result in results if result is not None)

    raise_descriptor_limit()
    sleep_until(start_time)
    start_time = time.time()
    if errors := asyncio.run(count_errors()):
        raise BenchmarkError(f"clients failed: {dict(errors)}")
    print(f"client_count={client_count} seconds={time.time() - start_time:.1f}")
