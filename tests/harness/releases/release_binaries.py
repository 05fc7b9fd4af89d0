"""The releases of releases.toml, as scripts/build_releases.py builds them."""

import json
from pathlib import Path
from typing import Any

import tomllib

from harness.commands import SOURCE_DIRECTORY, VRLOG, run_command

RELEASES = tomllib.loads((SOURCE_DIRECTORY / "releases.toml").read_text()).get("release", [])


def get_binary(version: str, patch: str | None = None) -> Path:
    """patch names a file in patches/<version>/."""
    directory = (SOURCE_DIRECTORY / "build/releases" / version).resolve()
    return directory / (f"vrlog-{patch}" if patch else "vrlog")


# `make test` builds these two releases, and the patches of the first. Each has its highest format.
PREVIOUS_VERSION = "1.6.0"
PREVIOUS_FORMAT = 8
PREVIOUS_RELEASE = get_binary(PREVIOUS_VERSION)
# The oldest release that may run beside this build.
OLDEST_FORMAT = 7
OLDEST_RELEASE = get_binary("1.5.0")


def get_defective_build(patch: str) -> Path:
    return get_binary(PREVIOUS_VERSION, patch)


def get_newest_format() -> int:
    return int(json.loads(run_command(VRLOG, "version", "--json").stdout)["max_format_version"])


def list_formats(release: dict[str, Any]) -> range:
    return range(release["min_format_version"], release["max_format_version"] + 1)
