"""Measures the work of a node. Unlike latencies, these figures hardly depend on other processes."""

import os
import re
from pathlib import Path


def get_cpu_seconds(cluster, node_id):
    fields = Path(f"/proc/{cluster.get_pid(node_id)}/stat").read_text().rsplit(")")[-1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_peak_memory_mib(cluster, node_id):
    status = Path(f"/proc/{cluster.get_pid(node_id)}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def count_log_events(cluster, event):
    return sum(cluster.read_log(node_id).count(f"event={event} ") for node_id in cluster.node_ids)
