"""Creates and deletes topics during faults, and checks the results against the admin API."""

import http.client
import itertools
import random

from harness.faults.cluster import FaultCluster

PREFIX = "temporary-"
MAX_TOPIC_COUNT = 3
CONTROL_TOPIC_ID = 0


class TopicChanger:
    """No name is used twice, because a call of unknown outcome may take effect at any time."""

    def __init__(self, cluster: FaultCluster, seed: int) -> None:
        self.cluster = cluster
        self.generator = random.Random(f"{seed}:topics")
        self.names = (f"{PREFIX}{index}" for index in itertools.count())
        self.existing_names: set[str] = set()
        self.undecided_names: set[str] = set()
        self.change_count = 0

    def change_topic(self) -> None:
        arguments: dict[str, object]
        if len(self.existing_names) < MAX_TOPIC_COUNT:
            name, operation, arguments = next(self.names), "topic.create", {"partitions": 2}
        else:
            name = self.generator.choice(sorted(self.existing_names))
            operation, arguments = "topic.delete", {"purge": True}
        node_id = self.generator.choice(self.cluster.node_ids)
        try:
            error = self.cluster.call_node(node_id, operation, name=name, **arguments).get("error")
        except ConnectionRefusedError:
            return
        except (OSError, http.client.HTTPException):
            error = {"code": "timeout"}
        if not error:
            self.existing_names ^= {name}
            self.change_count += 1
        elif error["code"] == "timeout":
            self.existing_names.discard(name)
            self.undecided_names.add(name)
        else:
            assert error["code"] in ("unavailable", "failed_precondition"), f"{operation=} {error=}"

    def check_topics(self) -> None:
        """Every confirmed change must have persisted, and no refused one."""
        names = {topic["name"] for topic in self.cluster.query_admin("topic", "list")["topics"]
                 if topic["name"].startswith(PREFIX)}
        assert names - self.undecided_names == self.existing_names, (
            f"{names=} differ from {self.existing_names=}")
        for name in names & self.undecided_names:
            self.cluster.call_node(1, "topic.delete", name=name, purge=True)

    def list_leaked_replicas(self) -> list[str]:
        """Returns the directories of deleted topics."""
        topics = self.cluster.call_node(1, "topic.list", include_internal=True)["topics"]
        topic_ids = {CONTROL_TOPIC_ID, *(topic["topic_id"] for topic in topics)}
        return [str(path) for node_id in self.cluster.node_ids
                for path in self.cluster.get_data_directory(node_id).glob("shard-*/[0-9]*-*")
                if int(path.name.split("-")[0]) not in topic_ids]
