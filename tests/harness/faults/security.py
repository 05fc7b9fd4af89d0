"""The clients' credentials for a cluster with TLS and SASL."""

import functools
import itertools
import ssl
from pathlib import Path

from harness.admin_http import create_tls_context
from harness.cluster import Cluster

USER_NAME = "workload"
PASSWORD = "test-password"


@functools.cache
def get_tls_context(tls_directory: Path) -> ssl.SSLContext | None:
    """Returns None for a cluster without TLS, whose tls_directory does not exist."""
    if not tls_directory.exists():
        return None
    return create_tls_context(tls_directory / "ca.crt", tls_directory / "admin.crt")


def set_password(cluster: Cluster, user_name: str) -> None:
    """Creates user_name with PASSWORD and no right."""
    password_path = cluster.directory / "password"
    password_path.write_text(PASSWORD)
    cluster.run_admin("user", "set", user_name, "--password-file", password_path)


def create_user(cluster: Cluster) -> None:
    """Creates USER_NAME with every right."""
    set_password(cluster, USER_NAME)
    for resource, right in [*itertools.product(["topic", "group"], ["read", "administer"]),
                            ("topic", "write")]:
        cluster.run_admin("user", "grant", USER_NAME, right, "--resource", resource,
                          "--prefix", "")
