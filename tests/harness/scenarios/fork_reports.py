"""Forks between replicas, and their reports."""

import json

from harness.commands import VRLOG, run_command


def dump_archives(cluster, pattern):
    return [json.loads(line) for path in cluster.get_data_directory(2).glob(f"*/{pattern}")
            for line in run_command(VRLOG, "storage", "dump-archive", path).stdout.splitlines()]
