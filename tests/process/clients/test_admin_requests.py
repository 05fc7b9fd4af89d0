"""The requests of Kafka's administration tools."""

import contextlib
import hashlib
import io
import re
import socket
import struct

import confluent_kafka
import pytest
from confluent_kafka.admin import AdminClient, ConfigResource, NewPartitions, NewTopic
from kafka.admin import (ACL, ACLFilter, ACLOperation, ACLPermissionType, ACLResourcePatternType,
                         ResourcePattern, ResourcePatternFilter, ResourceType)
from kafka.errors import InvalidRequestError
from kafka.protocol.types import Array, Boolean, Int16, Int32, Int64, String

from harness.commands import wait_until
from kafka import KafkaAdminClient

SHA_256, SHA_512 = 1, 2
CLUSTER_AUTHORIZATION_FAILED = 31
PREFERRED_LEADER_NOT_AVAILABLE, ELECTION_NOT_NEEDED = 80, 84
RESOURCE_NOT_FOUND, UNACCEPTABLE_CREDENTIAL = 91, 93


def call_node(cluster, node_id, api_key, body):
    """Sends a request of version 0. Returns the bytes after the response's correlation ID."""
    with socket.create_connection(("127.0.0.1", cluster.get_kafka_port(node_id)), 60) as connection:
        connection.sendall(struct.pack(">ihhih", 10 + len(body), api_key, 0, 1, -1) + body)
        stream = connection.makefile("rb")
        return stream.read(Int32.decode(stream))[4:]


def encode_compact(data):
    return bytes([len(data) + 1]) + data


def alter_credential(cluster, mechanism, password=None, iteration_count=4096):
    """Sets or, without password, deletes a credential of "ann". Returns the error code."""
    element = b"\2" + encode_compact(b"ann") + bytes([mechanism])
    if password is None:
        body = element + b"\0\1"
    else:
        salted_password = hashlib.pbkdf2_hmac(f"sha{256 * mechanism}", password, b"saltsalt",
                                              iteration_count)
        body = (b"\1" + element + Int32.encode(iteration_count) + encode_compact(b"saltsalt")
                + encode_compact(salted_password) + b"\0")
    return struct.unpack_from(">h", call_node(cluster, 1, 51, b"\0" + body + b"\0"), 10)[0]


def make_login(password, mechanism="SCRAM-SHA-256"):
    return {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": mechanism,
            "sasl.username": "ann", "sasl.password": password}


def produce_value(cluster, topic, config=None):
    """Returns the name of the error, or None."""
    errors = []
    producer = confluent_kafka.Producer({"bootstrap.servers": cluster.bootstrap, **(config or {})})
    producer.produce(topic, b"value", on_delivery=lambda error, _: errors.append(error))
    assert producer.flush(60) == 0
    return errors[0] and errors[0].name()


def describe_configs(admin, *resource):
    (future,) = admin.describe_configs([ConfigResource(*resource)]).values()
    return {name: entry.value for name, entry in future.result().items()}


def test_acls_change_what_a_user_may_do(start_cluster, tmp_path):
    cluster = start_cluster(1, kafka_security_protocol="SASL_PLAINTEXT")
    cluster.create_topic("events", 1, 1)
    (tmp_path / "password").write_text("secret")
    for name in ("root", "ann"):
        cluster.run_admin("user", "set", name, "--password-file", tmp_path / "password")
    cluster.run_admin("user", "grant", "root", "read", "write", "administer", "describe",
                      "--resource=cluster", "--prefix=")
    acls = [ACL("User:ann", "*", ACLOperation[name], ACLPermissionType.ALLOW,
                ResourcePattern(ResourceType.TOPIC, "events"))
            for name in ("WRITE", "CREATE", "DESCRIBE", "DELETE")]

    def make_filter(operation):
        return ACLFilter("User:ann", None, operation, ACLPermissionType.ANY,
                         ResourcePatternFilter(ResourceType.ANY, None, ACLResourcePatternType.ANY))

    with contextlib.closing(KafkaAdminClient(
            bootstrap_servers=cluster.bootstrap, security_protocol="SASL_PLAINTEXT",
            sasl_mechanism="PLAIN", sasl_plain_username="root",
            sasl_plain_password="secret")) as admin:
        assert admin.create_acls(acls)["failed"] == [(acls[3], InvalidRequestError)]
        assert admin.describe_acls(make_filter(ACLOperation.ANY))[0] == acls[:3]
        assert produce_value(cluster, "events", make_login("secret")) is None
        admin.delete_acls([make_filter(ACLOperation.WRITE)])
    assert produce_value(cluster, "events", make_login("secret")) == "TOPIC_AUTHORIZATION_FAILED"
    assert re.search('operation=DeleteAcls user="root" .* target_user="ann" revoke="WRITE on topic'
                     ".*events.* result=ok", cluster.read_log(1))
    result = cluster.run_admin("user", "list")
    assert re.findall(r"ann +(\w+)", result.stdout) == ["describe", "create"]


def test_each_mechanism_has_its_own_credential(start_cluster):
    cluster = start_cluster(1)
    assert alter_credential(cluster, SHA_256, b"weak", 1) == UNACCEPTABLE_CREDENTIAL
    assert alter_credential(cluster, SHA_256, b"old") == 0
    assert alter_credential(cluster, SHA_512) == RESOURCE_NOT_FOUND
    cluster.run_admin("user", "grant", "ann", "write", "--name=events")
    # The grant outlives the last credential.
    assert alter_credential(cluster, SHA_256) == 0
    assert cluster.query_admin("user", "list")["users"][0]["mechanisms"] == []
    assert alter_credential(cluster, SHA_256, b"first") == 0
    assert alter_credential(cluster, SHA_512, b"second") == 0
    assert 'target_user="ann" delete_credential="SCRAM-SHA-256" result=ok' in cluster.read_log(1)

    cluster.create_topic("events", 1, 1)
    cluster.run_dev("stop", 1)
    with (cluster.get_node_directory(1) / "node.toml").open("a") as config:
        config.write('kafka_security_protocol = "SASL_PLAINTEXT"\n')
    cluster.run_dev("start", 1)
    assert produce_value(cluster, "events", make_login("first")) is None
    assert produce_value(cluster, "events", make_login("second", "SCRAM-SHA-512")) is None


def test_credentials_need_sasl_where_admin_port_needs_certificate(start_cluster):
    cluster = start_cluster(1, "--secure", kafka_security_protocol="PLAINTEXT")
    assert alter_credential(cluster, SHA_256, b"secret") == CLUSTER_AUTHORIZATION_FAILED
    description = call_node(cluster, 1, 50, bytes(3))
    assert struct.unpack_from(">h", description, 5)[0] == CLUSTER_AUTHORIZATION_FAILED


def test_producer_creates_topic_only_with_cluster_setting(cluster):
    config = {"topic.metadata.propagation.max.ms": 0}
    assert produce_value(cluster, "absent", config) == "UNKNOWN_TOPIC_OR_PART"
    cluster.run_admin("cluster", "alter", "--config=num.partitions=0", expected_status=1)
    cluster.run_admin("cluster", "alter", "--config=auto.create.topics.enable=true",
                      "--config=num.partitions=2")
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap})
    assert describe_configs(admin, "broker", "2").items() >= {
        "broker.id": "2", "auto.create.topics.enable": "true", "num.partitions": "2",
        "log.retention.ms": "2592000000"}.items()
    assert produce_value(cluster, "created", config) is None
    assert cluster.list_members("created") == [[1, 2, 3]] * 2
    cluster.run_client("consume", "misspelled", expected_status=1)
    assert list(admin.list_topics(timeout=60).topics) == ["created"]
    assert re.search('operation=AutoCreateTopic .* topic="created" result=ok',
                     "".join(map(cluster.read_log, cluster.node_ids)))
    cluster.run_admin("cluster", "alter", "--config=auto.create.topics.enable=")
    assert produce_value(cluster, "absent", config) == "UNKNOWN_TOPIC_OR_PART"


def test_only_settings_that_are_satisfied_are_accepted(shared_cluster):
    admin = AdminClient({"bootstrap.servers": shared_cluster.bootstrap})
    config = {"unclean.leader.election.enable": "false", "flush.messages": "1",
              "min.cleanable.dirty.ratio": "0.25"}
    for key, value in [("unclean.leader.election.enable", "true"), ("flush.messages", "0"),
                       ("min.cleanable.dirty.ratio", "nan"),
                       ("message.timestamp.after.max.ms", "-1")]:
        with pytest.raises(confluent_kafka.KafkaException, match=f"INVALID_CONFIG.*{key}"):
            admin.create_topics([NewTopic("tuned", 1, 3, config={key: value})])["tuned"].result()
    admin.create_topics([NewTopic("tuned", 1, 3, config=config)])["tuned"].result()
    assert describe_configs(admin, "topic", "tuned").items() >= config.items()
    admin.create_topics([NewTopic("cased", 1, 3, config={"preallocate": "True"})])["cased"].result()
    assert describe_configs(admin, "topic", "cased")["preallocate"] == "true"


@pytest.mark.parametrize("codec", ["gzip", "snappy", "lz4", "zstd"])
def test_client_reads_batches_that_node_compressed(shared_cluster, produce_values, expect_records,
                                                   codec):
    topic = f"recompressed-{codec}"
    shared_cluster.create_topic(topic, config={"compression.type": codec})
    records = produce_values(shared_cluster, "confluent-idempotent", topic, ["x" * 100_000])
    expect_records(shared_cluster, "confluent", topic, records)
    assert wait_until(lambda: shared_cluster.list_partitions(topic)[0]["stored_bytes"],
                      "a size report") < 10_000


def test_manual_assignment_must_survive_loss_of_rack(start_cluster):
    admin = AdminClient({"bootstrap.servers": start_cluster(4).bootstrap})

    def create_topic(*assignment):
        topic = NewTopic("events", len(assignment), replica_assignment=list(assignment))
        admin.create_topics([topic])["events"].result()

    # Nodes 1 and 4 share a rack.
    for nodes in ([1, 2, 4], [1, 2, 2], [1, 2, 9], [1]):
        with pytest.raises(confluent_kafka.KafkaException, match="INVALID_REPLICA_ASSIGNMENT"):
            create_topic([1, 2, 3], nodes)
    create_topic([3, 4, 2], [3, 4, 2])
    admin.create_partitions([NewPartitions("events", 3, [[2, 1, 3]])])["events"].result()
    partitions = admin.list_topics(timeout=60).topics["events"].partitions
    assert [partitions[index].replicas for index in range(3)] == [[3, 4, 2], [3, 4, 2], [2, 1, 3]]


def test_manual_assignment_must_use_both_of_two_racks(start_cluster):
    admin = AdminClient({"bootstrap.servers": start_cluster(5, "--racks=2").bootstrap})
    with pytest.raises(confluent_kafka.KafkaException, match="over the 2 racks"):
        admin.create_topics([NewTopic("a", 1, replica_assignment=[[1, 3, 5]])])["a"].result()
    admin.create_topics([NewTopic("a", 1, replica_assignment=[[1, 3, 2]])])["a"].result()


def test_log_directory_lists_sizes_of_replicas(shared_cluster, topic):
    partitions = Array(("index", Int32), ("size", Int64), ("lag", Int64), ("is_future", Boolean))
    topics = Array(("name", String()), ("partitions", partitions))
    directories = Array(("error", Int16), ("path", String()), ("topics", topics))
    shared_cluster.produce_lines(topic, ["value"], "--partition=2")

    def list_filled_partitions():
        response = io.BytesIO(call_node(shared_cluster, 2, 35, Int32.encode(-1))[4:])
        ((error, path, results),) = directories.decode(response)
        assert (error, path) == (0, str(shared_cluster.get_data_directory(2)))
        return [index for index, size, _, _ in dict(results).get(topic, []) if size > 0]

    assert wait_until(list_filled_partitions, "a replica with records") == [2]


def test_election_returns_once_preferred_replica_leads(cluster):
    results = Array(("name", String()),
                    ("partitions", Array(("index", Int32), ("error", Int16), ("text", String()))))
    request = struct.pack(">ih6siii", 1, 6, b"events", 1, 0, 30_000)

    def elect_leader():
        return results.decode(io.BytesIO(call_node(cluster, 1, 43, request)[4:]))[0][1][0][1]

    cluster.create_topic("events")
    cluster.run_admin("partition", "move", "events", 0, "--nodes=3,1,2")
    cluster.run_dev("stop", 3)
    assert elect_leader() == PREFERRED_LEADER_NOT_AVAILABLE
    cluster.run_dev("start", 3)
    wait_until(lambda: elect_leader() in (0, ELECTION_NOT_NEEDED), "an election")
    admin = AdminClient({"bootstrap.servers": cluster.get_kafka_address(1)})
    partition = admin.list_topics("events", 60).topics["events"].partitions[0]
    assert partition.leader == partition.replicas[0] == 3
