"""The certificates and the SCRAM user of a cluster from `vrlog dev up --secure`."""

import secrets
from collections.abc import Callable, Iterable
from pathlib import Path

USER = "bench"


class SecurityFiles:
    def __init__(self, cluster_directory: Path) -> None:
        self.ca_file = cluster_directory / "tls/ca.crt"
        self.password_file = cluster_directory / "password"

    def get_admin_options(self) -> tuple[str, ...]:
        return (f"--tls-ca-file={self.ca_file}",
                f"--tls-certificate-file={self.ca_file.with_name('admin.crt')}")

    def get_client_flags(self) -> dict[str, object]:
        return {"tls_ca_file": self.ca_file, "user": USER, "password_file": self.password_file}

    def create_user(self, run_admin: Callable[..., object], topic_prefixes: Iterable[str]) -> None:
        self.password_file.write_text(secrets.token_hex())
        run_admin("user", "set", USER, "--password-file", self.password_file)
        for prefix in topic_prefixes:
            run_admin("user", "grant", USER, "read", "write", "--prefix", prefix)
