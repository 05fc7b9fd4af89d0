"""Requests to a node's admin port."""

import http.client
import ssl
from pathlib import Path
from typing import Any


def send_request(address: str, method: str, path: str, context: ssl.SSLContext | None = None,
                 **options: Any) -> tuple[int, str]:
    """Returns the status and the body. options are body and headers."""
    connection = (http.client.HTTPSConnection(address, timeout=60, context=context) if context
                  else http.client.HTTPConnection(address, timeout=60))
    connection.request(method, path, **options)
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def create_tls_context(ca_file: Path, certificate_file: Path | None = None) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=ca_file)
    if certificate_file:
        context.load_cert_chain(certificate_file, certificate_file.with_suffix(".key"))
    return context


def read_metrics(address: str, context: ssl.SSLContext | None = None) -> dict[str, float]:
    """Returns each sample by its name and labels."""
    status, text = send_request(address, "GET", "/metrics", context)
    assert status == 200, text
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {name: float(value) for name, value in samples}
