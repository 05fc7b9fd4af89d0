"""A file that a command has written survives a power loss."""

import pytest

from harness.commands import VRLOG, run_command
from harness.faults.loop_disk import LoopDisk

pytestmark = pytest.mark.bug(518)


def test_renewed_certificate_survives_power_loss(tmp_path):
    disk = LoopDisk(tmp_path / "tls", 16 << 20)
    certificate = disk.mount_point / "node-1.crt"
    disk.mount()
    try:
        for arguments in (["ca"], ["node", 1], ["node", 1]):
            run_command(VRLOG, "cert", *arguments, "--dir", disk.mount_point)
        expected = certificate.read_bytes()
        disk.shut_down()
        disk.unmount()
        disk.mount()
        assert certificate.read_bytes() == expected
    finally:
        disk.unmount()
