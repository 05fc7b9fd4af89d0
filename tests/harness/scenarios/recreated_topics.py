"""Topics that are deleted and created again."""

from kafka.protocol.types import Array, Int16, Int32, Int64, String

from harness.commands import wait_until
from harness.faults.node_client import define_request
from harness.scenarios.leader_epochs import fetch_partition

EpochEndRequest = define_request(
    23, 1,
    {"topics": Array(("name", String()), ("partitions", Array(
        ("index", Int32), ("epoch", Int32))))},
    {"topics": Array(("name", String()), ("partitions", Array(
        ("error", Int16), ("index", Int32), ("epoch", Int32), ("end_offset", Int64))))})


def fetch_epoch_end(client, epoch):
    def try_fetch():
        fields = client.call_api(EpochEndRequest([("events", [(0, epoch)])])).topics[0][1][0]
        return fields[0] == 0 and fields

    return wait_until(try_fetch, f"the end of {epoch=}")[-1]


def fetch_first_epoch(client):
    # These bytes of a batch are its partition leader epoch.
    return int.from_bytes(fetch_partition(client, 0, -1)[1][12:16], "big")
