"""`node upgrade` does not end a container whose process 1 exits with the node."""

import subprocess

from harness.commands import VRLOG, run_command, wait_until


def test_upgrade_is_refused_under_init_process(start_cluster):
    cluster = start_cluster(1)
    cluster.run_dev("stop", 1)
    config_path = cluster.get_node_directory(1) / "node.toml"
    command = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c",
               '"$0" node start --config "$1" --pid-file ""; exit $?', VRLOG, config_path]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as container:
        try:
            wait_until(lambda: cluster.run_admin("cluster", "status", expected_status=None)
                       .returncode == 0, "the boot")
            result = run_command(VRLOG, "node", "upgrade", "--config", config_path,
                                 "--binary", VRLOG, expected_status=1)
            assert "replace the container" in result.stderr
            cluster.run_admin("node", "status")
        finally:
            container.kill()
