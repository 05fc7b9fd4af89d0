"""Linux namespaces, which keep packet filters and mounts away from the rest of the machine."""

import contextlib
import ctypes
import functools
import os
from collections.abc import Iterator
from typing import BinaryIO

from harness.commands import run_command

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
NETWORK_NAMESPACE_PATH = "/proc/thread-self/ns/net"
INITIAL_NETWORK_NAMESPACE = os.readlink(NETWORK_NAMESPACE_PATH)


def call_libc(function_name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}{arguments} failed")


@functools.cache
def enter_mount_namespace() -> None:
    """Moves the calling thread for good. Its mounts end with the last process that it started."""
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount", "--make-rslave", "/")


@contextlib.contextmanager
def restore_network_namespace() -> Iterator[None]:
    with open(NETWORK_NAMESPACE_PATH, "rb") as previous_namespace:
        try:
            yield
        finally:
            call_libc("setns", previous_namespace.fileno(), CLONE_NEWNET)


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Moves the calling thread, and the processes that it starts, to a new namespace."""
    with restore_network_namespace():
        call_libc("unshare", CLONE_NEWNET)
        run_command("ip", "link", "set", "lo", "up")
        yield


@contextlib.contextmanager
def join_network_namespace(namespace_file: BinaryIO) -> Iterator[None]:
    """namespace_file was opened from NETWORK_NAMESPACE_PATH inside that namespace."""
    with restore_network_namespace():
        call_libc("setns", namespace_file.fileno(), CLONE_NEWNET)
        yield


def has_private_network() -> bool:
    return os.readlink(NETWORK_NAMESPACE_PATH) != INITIAL_NETWORK_NAMESPACE
