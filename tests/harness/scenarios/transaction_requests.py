"""Single requests of a transactional producer, so that a test chooses their connections."""

from typing import Any, NamedTuple

from kafka.protocol.types import Array, Boolean, Int16, Int32, Int64, String

from harness.commands import wait_until
from harness.faults.node_client import NodeClient, define_request

PRODUCER_FIELDS = {"transactional_id": String(), "producer_id": Int64, "epoch": Int16}
ERROR_FIELDS = {"throttle_time_ms": Int32, "error_code": Int16}
PARTITION_ERROR_FIELDS = {"throttle_time_ms": Int32, "topic_count": Int32, "topic": String(),
                          "partition_count": Int32, "partition": Int32, "error_code": Int16}

InitRequest = define_request(22, 1, {"transactional_id": String(), "timeout_ms": Int32},
                             {**ERROR_FIELDS, "producer_id": Int64, "epoch": Int16})
AddOffsetsRequest = define_request(25, 2, {**PRODUCER_FIELDS, "group": String()}, ERROR_FIELDS)
EndRequest = define_request(26, 2, {**PRODUCER_FIELDS, "is_commit": Boolean}, ERROR_FIELDS)
CommitOffsetsRequest = define_request(
    28, 1, {"transactional_id": String(), "group": String(), "producer_id": Int64, "epoch": Int16,
            "topics": Array(("topic", String()), ("partitions", Array(
                ("partition", Int32), ("offset", Int64), ("metadata", String()))))},
    PARTITION_ERROR_FIELDS)


class ProducerIdentity(NamedTuple):
    transactional_id: str
    producer_id: int
    epoch: int


def call_until_success(client: NodeClient, request: Any) -> Any:
    """Repeats request on the connection of client, and returns the response without an error."""
    def get_successful_response() -> Any:
        response = client.call_api(request)
        return response.error_code == 0 and response

    return wait_until(get_successful_response, f"the success of {request}")


def initialize_producer(client: NodeClient, transactional_id: str) -> ProducerIdentity:
    client.find_coordinator(transactional_id)
    response = call_until_success(client, InitRequest(transactional_id, 60_000))
    return ProducerIdentity(transactional_id, response.producer_id, response.epoch)


def make_offset_commit(producer: ProducerIdentity, group: str, partition: int,
                       offset: int) -> Any:
    """Returns a TxnOffsetCommit for the topic "events"."""
    return CommitOffsetsRequest(producer.transactional_id, group, producer.producer_id,
                                producer.epoch, [("events", [(partition, offset, "")])])
