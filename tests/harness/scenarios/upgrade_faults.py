"""Upgrades that meet a fault."""


# The successor's main thread sends a hello, and then one message for each step.
ACCEPTING_CLIENTS = 3


def make_faulty_binary(cluster, binary, system_call, call_index, fault="signal=KILL"):
    """Returns a script that becomes binary, with a fault at one call of its main thread."""
    script = cluster.directory / f"faulty-{system_call}-{call_index}"
    script.write_text(f"#!/bin/sh\nexec strace -D -o /dev/null -e trace={system_call} "
                      f'-e inject={system_call}:{fault}:when={call_index} {binary} "$@"\n')
    script.chmod(0o755)
    return script
