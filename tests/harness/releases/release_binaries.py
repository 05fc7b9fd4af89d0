"""The releases of releases.toml, as scripts/build_releases.py builds them."""

import json
from pathlib import Path
from typing import Any

import tomllib

from harness.commands import SOURCE_DIRECTORY, VRLOG, run_command

RELEASES = tomllib.loads((SOURCE_DIRECTORY / "releases.toml").read_text()).get("release", [])


def get_binary(version: str, patch: str | None = None) -> Path:
    """patch names a file in patches/<version>/. `make test` builds all of them."""
    directory = (SOURCE_DIRECTORY / "build/releases" / version).resolve()
    return directory / (f"vrlog-{patch}" if patch else "vrlog")


def get_newest_format() -> int:
    return int(json.loads(run_command(VRLOG, "version", "--json").stdout)["max_format_version"])


def list_formats(release: dict[str, Any]) -> range:
    return range(release["min_format_version"], release["max_format_version"] + 1)
