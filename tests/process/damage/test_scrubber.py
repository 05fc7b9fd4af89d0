"""Damage on the device, below an intact page cache."""

import re

from harness.commands import run_command, wait_until
from harness.faults import damage

VALUE = b"the only record"


def test_scrubber_bypasses_the_page_cache(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=128 << 20)
    directory = cluster.get_data_directory(2)
    cluster.produce_lines("events", [VALUE.decode()])
    wait_until(lambda: any(VALUE in path.read_bytes() for path in directory.glob(damage.SEGMENTS)),
               "the segment")
    run_command("sync", "--file-system", directory)
    image_path = cluster.disks[2].image_path
    for match in re.finditer(VALUE, image_path.read_bytes()):
        damage.overwrite_bytes(image_path, match.start(), b"T")
    wait_until(lambda: "event=segment_repaired" in cluster.read_log(2), "the repair", 30)
    cluster.verify_replicas()
