"""`group reset` and the mirror commit the leader epoch of the record before the offset.

Without one, librdkafka does not validate its position after the topic is recreated.
"""

import pytest
from kafka.protocol.fetch import FetchRequest

from harness.mirroring import TOPIC, commit_offsets, run_mirror
from harness.scenarios.restored_topics import CommittedOffsetRequest, call_until_accepted

pytestmark = pytest.mark.bug(256)

RECORD_COUNT = 3
EPOCH_BYTES = slice(12, 16)


@pytest.mark.parametrize("operation", ["reset", "mirror"])
def test_commit_has_the_epoch_of_the_previous_record(source, target, connect_client, operation):
    source.create_topic(TOPIC, 1, 1)
    for _ in range(RECORD_COUNT):
        source.produce_lines(TOPIC, ["value"])
        run_mirror(source, target)
        # Each boot starts an epoch.
        target.run_dev("stop", 1)
        target.run_dev("up")
    for offset in range(RECORD_COUNT + 1):
        if operation == "reset":
            target.run_client("group", "reset", f"at-{offset}", "--create", "--topic", TOPIC,
                              "--to", offset)
        else:
            commit_offsets(source, f"at-{offset}", {0: offset})
    run_mirror(source, target)

    client = connect_client(target, 1)
    requests = [FetchRequest[4](-1, 0, 1, 1, 0, [(TOPIC, [(0, offset, 1)])])
                for offset in range(RECORD_COUNT)]
    batches = [call_until_accepted(client, request, 1)[-1] for request in requests]
    epochs = [int.from_bytes(batch[EPOCH_BYTES], "big") for batch in batches]
    assert len(set(epochs)) == RECORD_COUNT
    commits = [call_until_accepted(client, CommittedOffsetRequest(f"at-{offset}", [(TOPIC, [0])]),
                                   -1)[1:3] for offset in range(RECORD_COUNT + 1)]
    assert commits == list(enumerate([epochs[0], *epochs]))
