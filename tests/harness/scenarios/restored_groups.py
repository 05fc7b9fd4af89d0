"""Groups whose members are restored from backups."""

from harness.commands import wait_until
from harness.faults.backups import Backup


def back_up_nodes(cluster, node_ids, method):
    cluster.run_dev("kill", *node_ids)
    backups = [Backup(cluster.get_data_directory(node_id), method) for node_id in node_ids]
    cluster.start_nodes(node_ids)
    cluster.wait_until_recovered()
    return backups


def wait_for_status_text(cluster, text):
    wait_until(lambda: text in str(cluster.call_node(1, "cluster.status")), f"{text} in the status")
