"""Replies that Kafka's Java client depends on, asserted with raw requests."""

import contextlib
import re
import socket

import pytest
from kafka.errors import InvalidPartitionsError, InvalidTopicError, LeaderNotAvailableError
from kafka.protocol.admin import (AlterConfigsRequest, CreatePartitionsRequest, CreateTopicsRequest,
                                  DeleteGroupsRequest, DeleteTopicsRequest, DescribeConfigsRequest,
                                  ListGroupsRequest)
from kafka.protocol.commit import GroupCoordinatorRequest, OffsetCommitRequest, OffsetFetchRequest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import wait_until
from harness.kafka_requests import read_response, write_request

TOPIC_RESOURCE = 2


@pytest.fixture
def connect():
    """Returns a function that sends a request on a new connection and returns its response."""
    def connect_to_node(cluster, node_id):
        connection = cleanup.enter_context(
            socket.create_connection(("127.0.0.1", cluster.get_kafka_port(node_id)), 60))

        def call_node(request):
            write_request(connection, request)
            return read_response(connection, request)

        return call_node

    with contextlib.ExitStack() as cleanup:
        yield connect_to_node


def create_topic(call_node, name, partition_count=1):
    request = CreateTopicsRequest[2]([(name, partition_count, 3, [], [])], 30_000, False)
    return call_node(request).topic_errors[0][1]


def commit_offset(call_node, group, topic):
    call_node(GroupCoordinatorRequest[0](group))
    request = OffsetCommitRequest[2](group, -1, "", -1, [(topic, [(0, 7, "")])])
    assert call_node(request).topics == [(topic, [(0, 0)])]


@pytest.mark.parametrize("command", ["stop", "kill"])
def test_metadata_omits_node_that_is_down(cluster, connect, command):
    cluster.create_topic("replicated", 3)
    cluster.create_topic("single", 3, 1)
    groups = [f"group-{index:02}" for index in range(20)]
    nodes = [connect(cluster, 1), connect(cluster, 2)]
    for group in groups:
        commit_offset(nodes[0], group, "replicated")
    cluster.run_dev(command, 3)

    def list_brokers(response):
        return [broker[0] for broker in response.brokers]

    for call_node in nodes:
        response = call_node(MetadataRequest[5](["replicated", "single"], False))
        assert list_brokers(response) == [1, 2]
        for error, _, leader, replicas, in_sync, offline in (response.topics[0][3]
                                                             + response.topics[1][3]):
            assert 3 not in in_sync and offline == [3] * replicas.count(3)
            assert (error, leader) in ([(LeaderNotAvailableError.errno, -1)] if replicas == [3]
                                       else [(0, 1), (0, 2)])
    wait_until(lambda: groups == sorted(group for call_node in nodes
                                        for group, _ in call_node(ListGroupsRequest[1]()).groups),
               "each group once")
    cluster.run_dev("start", 3)
    wait_until(lambda: list_brokers(nodes[0](MetadataRequest[1]([]))) == [1, 2, 3], "node 3")


def test_partition_without_leader_has_no_error_in_the_version_of_kafkajs(cluster, connect):
    """kafkajs would discard the metadata of all topics."""
    class MetadataRequestV6(MetadataRequest[5]):
        API_VERSION = 6

    cluster.create_topic("single", 3, 1)
    cluster.run_dev("kill", 3)
    call_node = connect(cluster, 1)
    # A connection that could be a producer's gets one leader for all partitions.
    call_node(ListGroupsRequest[1]())

    def list_errors_and_leaders():
        [(*_, partitions)] = call_node(MetadataRequestV6(["single"], False)).topics
        return sorted((error, leader) for error, _, leader, *_ in partitions)

    wait_until(lambda: (0, 3) not in list_errors_and_leaders(), "the failure of node 3")
    assert list_errors_and_leaders() == [(0, -1), (0, 1), (0, 2)]


def test_other_nodes_know_each_acknowledged_topic_change(cluster, connect):
    nodes = [connect(cluster, node_id) for node_id in cluster.node_ids]
    for index in range(60):
        writer, reader, name = nodes[index % 3], nodes[(index + 1) % 3], f"topic-{index}"
        assert create_topic(writer, name) == 0
        assert reader(MetadataRequest[1]([name])).topics[0][0] == 0
        writer(AlterConfigsRequest[0]([(TOPIC_RESOURCE, name, [("segment.ms", "5")])], False))
        described = reader(DescribeConfigsRequest[0]([(TOPIC_RESOURCE, name, ["segment.ms"])]))
        assert described.resources[0][4][0][1] == "5"


def test_deleted_topic_has_no_committed_offset(shared_cluster, topic, connect):
    call_node = connect(shared_cluster, 1)
    commit_offset(call_node, topic, topic)
    call_node(DeleteTopicsRequest[1]([topic], 30_000))
    response = call_node(OffsetFetchRequest[3](topic, [(topic, [0])]))
    assert (response.error_code, response.topics) == (0, [(topic, [(0, -1, "", 0)])])


def test_log_keeps_the_offsets_of_a_deleted_group(shared_cluster, topic, connect):
    call_node = connect(shared_cluster, 1)
    commit_offset(call_node, topic, topic)
    call_node(DeleteGroupsRequest[0]([topic]))
    topic_id = shared_cluster.query_admin("topic", "describe", topic)["topic_id"]
    assert (f'event=group_offsets_deleted group_id="{topic}" topic_id={topic_id} offsets=0:7\n'
            in "".join(map(shared_cluster.read_log, shared_cluster.node_ids)))


def test_refusals_of_the_control_group_have_their_own_errors(shared_cluster, connect):
    call_node = connect(shared_cluster, 1)
    assert create_topic(call_node, "wide", 1_000_000) == InvalidPartitionsError.errno
    assert create_topic(call_node, "__consumer_offsets") == InvalidTopicError.errno


def test_logs_each_change_with_its_client(shared_cluster, connect, start_driver):
    call_node = connect(shared_cluster, 1)
    create_topic(call_node, "logged")
    call_node(CreatePartitionsRequest[0]([("logged", (2, None))], 30_000, False))
    call_node(AlterConfigsRequest[0]([(TOPIC_RESOURCE, "logged", [("segment.ms", "5")])], False))
    driver = start_driver(shared_cluster, "kafkajs", "delete_records", "logged", "0")
    assert driver.finish_process() == 0
    commit_offset(call_node, "logged\n", "logged")
    call_node(DeleteGroupsRequest[0](["logged\n"]))
    call_node(DeleteTopicsRequest[1](["logged"], 30_000))

    def is_logged(operation, subject):
        return re.search(rf'event=kafka_change operation={operation} user="" client_id=".*" '
                         rf"address=127.0.0.1:\d+ {subject} result=ok",
                         "".join(map(shared_cluster.read_log, shared_cluster.node_ids)))

    for change in [("CreateTopics", 'topic="logged" partitions=1 replicas=3'),
                   ("CreatePartitions", 'topic="logged" partitions=2'),
                   ("AlterConfigs", 'topic="logged" config=".*segment.ms=5.*"'),
                   ("DeleteRecords", 'topic="logged" partition=0 offset=0'),
                   ("DeleteGroups", r'group="logged\\n"'),
                   ("DeleteTopics", 'topic="logged"')]:
        wait_until(lambda: is_logged(*change), f"the log line of {change}", 10)
