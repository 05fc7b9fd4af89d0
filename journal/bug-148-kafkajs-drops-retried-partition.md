# Bug 148: KafkaJS reports success for records that it never resends

- **Found by** the `consumers` tester.
- **Symptom:** A node stops during a `send()` of KafkaJS 2.2.4 to several leaders. The call succeeds without that node's records.
- **Cause:** `sendMessages.js` assigns the records to leaders anew for each attempt, and skips every broker that has answered an earlier one.
- **Fix:** Metadata gives such a producer one leader for all partitions, which forwards. An attempt is then one request, and its
  failure repeats all records. The node depends only on the client ID, because of the check of [bug 204](bug-204-two-connections-order.md).
- **Rejected by reading the client:** Giving the stopped node's ID another address, or changing all racks so that the client replaces
  its broker objects. It keeps the object of its seed broker, and it moves records without a key to other partitions in each attempt.
- **Test:** `tests/regressions/test_148_kafkajs_drops_retried_partition.py`.
- **Cost:** Most of its batches are forwarded, and one node carries all producers of a client ID. Other clients that look the same get
  that leader too, until they send another kind of request. A retry can duplicate the records of all partitions of the call.
- **Second fix:** The `origins` tester found that a refresh of the metadata brought back several leaders. KafkaJS sends ApiVersions only on
  its first connection, and the rule required that request. It now applies to every connection without a software name.
- **Open:** With `idempotent: true` and records without keys, the same tester lost 6 records in 8 crashes
  (`test_148_idempotent_kafkajs_without_keys.py`). The inferred cause is that the retry assigns the records to other partitions under the
  same sequences, so a partition takes a different batch for a duplicate. A fix must compare a duplicate with the stored batch. None was
  tried, for lack of time.
