"""Of two replicas of a group on a node, a boot keeps the one that its peers have promoted."""

import contextlib
import signal
import time

import pytest

from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_client import make_batch
from harness.faults.node_faults import kill_nodes, send_signal
from harness.reboot import clear_machine_memory
from harness.scenarios.two_disks import run_two_disk_cluster

pytestmark = pytest.mark.bug(442)


def test_groups_serve_after_reboot_during_promotion(tmp_path, connect_client):
    with run_two_disk_cluster(tmp_path, DISK_SIZE) as (cluster, disks):
        cluster.create_topic("events", 40)
        cluster.wait_until_recovered()
        client = connect_client(cluster, 2)
        log_size = len(cluster.read_log(2))
        disks[1].shut_down()
        # The node closes the connection if the disk's failure ends a batch with a timeout.
        with contextlib.suppress(ConnectionError):
            for partition in range(40):
                client.send_batch(make_batch([b"value"]), partition=partition)
        # Node 1 records a promotion within milliseconds, which wait_until would miss.
        deadline = time.monotonic() + 60
        while "event=epoch_started group=16-" not in cluster.read_log(2)[log_size:]:
            assert time.monotonic() < deadline, "no learner was promoted"
        send_signal(cluster, [1], signal.SIGSTOP)
        time.sleep(2)
        with kill_nodes(cluster, cluster.node_ids):
            clear_machine_memory(cluster, cluster.node_ids)
            disks[1].unmount()
            disks[1].mount()
        cluster.wait_until_recovered()
        cluster.verify_replicas()
