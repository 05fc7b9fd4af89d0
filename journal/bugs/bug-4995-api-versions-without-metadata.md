# Bug 4995: a node without metadata advertises no transaction requests

Open.

- **Found by** the [crossings](../measurements/crossings-1.6.md): a wiped canary beside three busy transactional producers.
- **Symptom:** librdkafka 2.0.2 failed `send_offsets_to_transaction` with `_UNSUPPORTED_FEATURE`, which requires an abort, and once the abort too.
  Three of four loops of wipes had the error, at the 2nd, 6th and 17th wipe, and the fourth had none in 30. In the one run that continued, the producers worked again 5 s later.
  No check found a lost or torn transaction.
- **Cause:** ApiVersions is the only request that a node answers before it has metadata, and it uses the default format floor, which lacks transactions.
  The connection stays open when the floor rises, and its client does not negotiate again. In the first run, the node listened 30 ms before it had the floor.
- **Not affected:** A node that keeps its metadata. An idle producer did not fail in twelve boots without metadata, or in three from a backup of format 7.
- **Possible fix:** Close the connection at ApiVersions too while the node has no metadata.
- **Test:** `tests/process/transactions/test_coordinator_without_metadata.py`. A long soak can also fail by this bug.
