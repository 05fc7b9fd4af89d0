"""A node refuses a key file with a passphrase, and does not ask for it on standard input."""

import subprocess

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.faults.data_loss import REFUSED_STATUS
from harness.scenarios.cluster_setups import start_secure_node
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(445)


def test_boot_refuses_encrypted_key_without_prompt(start_fault_cluster, tmp_path):
    cluster = start_secure_node(start_fault_cluster)
    cluster.run_dev("kill", 1)
    key_path = cluster.tls_directory / "node-1.key"
    key_path.write_text(run_command("openssl", "pkey", "-in", key_path, "-aes256",
                                    "-passout", "pass:example").stdout)
    command = [VRLOG, "node", "start", "--config",
               cluster.get_node_directory(1) / "node.toml"]
    log_path = tmp_path / "boot.log"
    with log_path.open("w") as log, subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log,
                                                     start_new_session=True) as process:
        try:
            wait_until(lambda: process.poll() is not None or "Enter PEM" in log_path.read_text(),
                       "an exit or a prompt")
            with check_symptom():
                assert process.poll() == REFUSED_STATUS
        finally:
            process.kill()
