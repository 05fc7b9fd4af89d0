"""A cluster under load that runs released binaries."""

import hashlib

from harness.commands import wait_until

TOPIC = "events"
PARTITION_COUNT = 3
REFUSED = 78


def hash_directory(directory):
    return {path: path.is_file() and hashlib.sha256(path.read_bytes()).digest()
            for path in directory.rglob("*")}


class ReleaseCluster:
    """Adds an operator's steps to a harness.cluster.Cluster. load appends to TOPIC."""

    def __init__(self, cluster, load):
        self.cluster = cluster
        self.load = load

    def __getattr__(self, name):
        return getattr(self.cluster, name)

    def get_upgrade_status(self):
        return self.query_admin("upgrade", "status")

    def get_replicas(self, node_id, topic=TOPIC):
        replicas = self.query_admin("node", "status", node_id=node_id)["replicas"]
        return [replica for replica in replicas if replica["topic"] == topic]

    def is_settled(self):
        """The cluster's status can predate a restart, so each node must confirm it."""
        def is_node_settled(node):
            local = self.query_admin("node", "status", node_id=node["node_id"])
            roles = [replica["role"] for replica in local["replicas"]]
            return (local["is_registered"] and local["build_id"] == node["build_id"]
                    and roles.count("primary") + roles.count("backup") >= node["replica_count"]
                    and not node["has_permit"])

        status = self.query_admin("cluster", "status", expected_status=None)
        return status["is_healthy"] and all(map(is_node_settled, status["nodes"]))

    def wait_until_settled(self):
        wait_until(lambda: self.run_admin("upgrade", "status", expected_status=None).returncode == 0
                   and self.is_settled(), "every replica to vote", timeout=120)

    def wait_for_appends(self, record_count=100):
        self.load.wait_for_progress(record_count)

    def roll_nodes(self, binary, *node_ids):
        self.run_dev("roll", "--binary", binary, *node_ids)
        assert {self.get_running_binary(node) for node in node_ids or self.node_ids} == {binary}
        self.wait_until_settled()

    def expect_refused_roll(self, binary, node_id):
        """Returns the reason. The node's process must be undisturbed."""
        pid = self.get_pid(node_id)
        result = self.run_dev("roll", "--binary", binary, node_id, expected_status=1)
        assert self.get_pid(node_id) == pid
        return result.stderr

    def kill_node(self, node_id):
        """Returns once the control group knows that the node is down."""
        def is_down():
            nodes = self.query_admin("cluster", "status", expected_status=None)["nodes"]
            return any((node["node_id"], node["liveness"]) == (node_id, "down") for node in nodes)

        self.run_dev("kill", node_id)
        wait_until(is_down, f"node {node_id} to be reported down")

    def start_nodes(self, *node_ids, binary=None):
        self.run_dev("start", *(["--binary", binary] if binary else []), *node_ids)
        self.wait_until_settled()

    def move_partition(self, partition, node_ids, topic=TOPIC):
        """Returns once the first of node_ids leads it."""
        self.run_admin("partition", "move", topic, partition, "--force",
                       "--nodes", ",".join(map(str, node_ids)))
        wait_until(lambda: self.list_partitions(topic)[partition]["leader"] == node_ids[0],
                   f"node {node_ids[0]} to lead partition {partition}")

    def change_format(self, command, expected_version, *arguments):
        """command is finalize or revert. Returns its result."""
        result = self.query_admin("upgrade", command, "--timeout=2m", *arguments)
        assert result["format_version"] == expected_version
        for node_id in set(self.list_active_nodes()) - set(result["down_nodes"]):
            versions = {replica["format_version"] for replica in self.get_replicas(node_id)}
            assert versions <= {expected_version}
        return result

    def expect_refused_change(self, command):
        """Returns the reason."""
        return self.run_admin("upgrade", command, expected_status=1).stderr

    def list_active_nodes(self):
        status = self.query_admin("cluster", "status", expected_status=None)
        return [node["node_id"] for node in status["nodes"]]

    def delete_records(self, topic, offset, *arguments, **options):
        return self.run_client("partition", "delete-records", topic, 0, "--before", offset,
                               *arguments, **options)

    def finish_and_verify(self):
        """Checks the load's history and compares all replicas. Returns the load's totals."""
        self.wait_until_settled()
        self.wait_for_appends()
        total = self.load.finish_and_check()["total"]
        self.run_admin("cluster", "verify")
        return total
