"""Topics that are restored under a used name."""

from kafka.protocol.types import Array, Int16, Int32, Int64, String

from harness.commands import wait_until
from harness.faults.node_client import define_request


def make_topic_array(*fields):
    return Array(("name", String()), ("partitions", Array(*fields)))


POSITION_FIELDS = (("index", Int32), ("offset", Int64), ("epoch", Int32), ("metadata", String()))
CommitRequest = define_request(
    8, 6, {"group": String(), "generation": Int32, "member_id": String(),
           "topics": make_topic_array(*POSITION_FIELDS)},
    {"throttle_time_ms": Int32, "topics": make_topic_array(("index", Int32), ("error", Int16))})
CommittedOffsetRequest = define_request(
    9, 5, {"group": String(), "topics": Array(("name", String()), ("partitions", Array(Int32)))},
    {"throttle_time_ms": Int32, "topics": make_topic_array(*POSITION_FIELDS, ("error", Int16))})


def call_until_accepted(client, request, error_index):
    """Returns the fields of the response's only partition."""
    def try_call():
        fields = client.call_api(request).topics[0][1][0]
        return fields[error_index] == 0 and fields

    return wait_until(try_call, f"a response to {request}")


def commit_position(client, topic, offset, epoch):
    client.find_coordinator("billing")
    request = CommitRequest("billing", -1, "", [(topic, [(0, offset, epoch, "")])])
    call_until_accepted(client, request, -1)
