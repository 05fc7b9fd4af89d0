"""Runs a node of a local cluster as a transient systemd service with the packaged sandbox."""

from pathlib import Path

from harness.commands import SOURCE_DIRECTORY
from suite.processes import capture_output

# These name the package's user and paths, or would hide the checkout from the service.
OMITTED_KEYS = {"ExecStart", "ExecStopPost", "User", "StateDirectory", "StateDirectoryMode",
                "ProtectHome", "PrivateTmp"}


def start_service(node_directory: Path) -> None:
    """Needs root. Returns when the node has reported that it is ready."""
    unit = (SOURCE_DIRECTORY / "packaging/vrlog.service").read_text()
    lines = unit.partition("[Service]")[2].partition("[Install]")[0].splitlines()
    properties = [line for line in lines
                  if line[:1].isalpha() and line.partition("=")[0] not in OMITTED_KEYS]
    properties += [f"ReadWritePaths={node_directory}",
                   f"StandardOutput=append:{node_directory / 'node.log'}"]
    capture_output("systemd-run", "--collect", *(f"--property={line}" for line in properties),
                   node_directory / "vrlog", "node", "start",
                   "--config", node_directory / "node.toml")
