# Bug 204: Batches without idempotence on two connections can be reordered

- **Found by** a fault run, in which 50 of 7.3 million acknowledged records were inverted.
- **Symptom:** A batch that is briefly delayed is stored behind one that its producer sent later to another node.
- **Cause:** Every node accepts such batches, and nothing in them shows their order. The checks for delays had a threshold.
- **Fix:** From format 7, a partition replicates through which node each client ID last appended (`OriginTable`). It refuses a batch if
  one of that client ID came through another node after the connection's previous batch. That compares two offsets. For a connection's
  first batch, it compares the log time with a lower bound on the time of the TCP handshake, so every inaccuracy causes a refusal.
  Metadata keeps naming a node through its `node upgrade`, so a roll moves no producer ([bug 517](bug-517-retriable-errors-in-a-roll.md)).
- **Rejected:** Never forwarding passed this bug's test in one run, but failed the roll test for kafka-python, and misses a leadership that
  returns during the delay. A barrier with each forwarder, which was not built, cannot see a batch on the client's link.
  Exempting a connection's first batch to the primary would save the error below, but that batch can be the delayed one.
- **Test:** `tests/process/producers/test_two_connections_order.py`; `Origins.*`.
- **Cost:** A producer that moves to another node usually gets one `REQUEST_TIMED_OUT`, and so can others with its client ID. So does a
  connection that opens within a few milliseconds of its client's batch through another node. An entry grows by 4 bytes, and by up to 12 for each such
  batch; a partition's state by [up to 1,024 rows](bug-463-many-client-ids.md). Speed was not measured.
- **Measured** once for each format, with ten librdkafka producers of one client ID, `retries=0`, and metadata refreshes every 0.2 to 1.6 s:

  | Event | Acknowledged records | Format 6: inverted, failed | Format 7: inverted, failed |
  |---|---|---|---|
  | Two rolls | About 22,000 | 0, 0 | 0, 0 |
  | A drain, and three pauses of 0.5 s of that node | About 16,000 | 8, 0 | 0, 255 |
  | A crash | About 13,000 | 0, 10 | 0, 23 |

- **Second fix:** An independent test found 162 to 185 inverted records of librdkafka with `retries=0` beside a cut-off node. That node held the
  batches until `request_hold_timeout` and answered `NOT_LEADER_OR_FOLLOWER`, after which librdkafka resends without counting a retry. A client
  with a software name now gets `REQUEST_TIMED_OUT` there, in any format. The script then had no inversion, and 405 of 6,985 records failed.
  The test is `test_held_batch_gets_error_that_librdkafka_counts`.
- **Reopened and closed again:** A fix of [bug 252](bug-252-retry-after-change-of-node.md) admitted a batch at the primary's node by its timestamp,
  so a producer whose timestamps decrease was reordered again. A review found it. That rule is removed, and bug 252 has the measurements. The tests are
  `test_later_batch_with_lower_timestamp_does_not_overtake` and `test_roll_forgets_no_later_batch`, which both fail with the rule.
- **Open below format 7:** The requests and entries of those formats are frozen, and have no field for the client or its node. A primary of
  1.4.0 stores whatever a node of 1.4.0 forwards. The thresholds of bugs 201 and 202 remain there.
