# Bug 4990: librdkafka 2.16 blocks in `send_offsets_to_transaction` after a crash

Open.

- **Found by** the independent check of the promises: a processor stopped for good after a SIGKILL of one node.
- **Symptom:** The call ignored its timeout of 30 s, and had not returned after 100 s. The producer sent no TxnOffsetCommit. Its transaction timed out, and no record was lost or repeated.
  Six kills under 19 busy producers caused eight hangs. librdkafka 2.0.2 and Java 4.4 had none.
- **Cause:** Metadata omits a crashed node at once. librdkafka then decommissions that broker, but keeps it in its cache of group coordinators.
  After the response to AddOffsetsToTxn, `rd_kafka_coord_req_fsm` waits for that broker without a timer. Only a change in the state of a connection runs it again.
  Runs with frequent faults therefore hide the bug.
- **Not affected:** `node upgrade`, and two runs with SIGTERM. Apache Kafka was not tried.
- **Workaround:** `connections.max.idle.ms=5000` closes an idle connection, and so ends the wait.
- **Possible fix:** Close a librdkafka connection that stays silent for about 2 s after a successful AddOffsetsToTxn.
- **Test:** `tests/process/transactions/test_offsets_after_coordinator_exit.py`.
