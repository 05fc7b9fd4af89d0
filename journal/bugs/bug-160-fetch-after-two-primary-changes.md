# Bug 160: a librdkafka consumer skips records after two changes of primary

- **Found by** an independent test, as a gap in the fix of [147](bug-147-fetch-with-stale-epoch.md).
- **Symptom:** librdkafka 2.14.1 consumers that were behind their prefetch skipped 17 to 55 records, 11 times in 36 faults of single
  nodes. Graceful restarts sufficed.
- **Cause:** a Fetch with the stale epoch 9 got the batches of epoch 9, while the client was validating a position of epoch 8.
  librdkafka compared the end of epoch 8 with its advanced position, saw a truncation, and discarded its prefetch.
- **Fix:** as in Kafka, a Fetch with an epoch below the primary's gets `FENCED_LEADER_EPOCH` and no records. This replaces the two
  narrower rules of 147 and 154. A consumer at the end of the log still gets no error until there is a record. Ending the response
  with the position's epoch is not possible: librdkafka always sends -1 as `last_fetched_epoch`.
- **Test:** `tests/process/consumers/test_fetch_after_two_primary_changes.py`. The test of 147 expected the records of the stale
  epoch, and now expects the error. The test's load, at a load average near 200, had no skip in 71 faults of
  single nodes, and one in 41 faults that included kills of all nodes. That one was not traced.
- **Cost:** a consumer that lags refreshes its metadata and backs off at the change of primary, and no longer at the end of its epoch.
- **Second cause:** the client's race remained for a Fetch whose epoch is current when the primary answers it. `tests/process/consumers/test_fetch_response_during_validation.py`,
  then an expected failure, showed it with librdkafka 2.16.0 in 40 of 40 runs. It delays packets so that the client sends OffsetForLeaderEpoch, and then
  reads the Fetch response, a Metadata response and the epoch's end, in that order. The Metadata response replaces the position that is being
  validated (`rktp_offset_validation_pos`), so the true end of the older epoch looks like a truncation. Without that response, two runs skipped nothing.
  By reading, a Kafka broker gives the same answers, and `auto.offset.reset=error` turns the skip into an error. Whether the test's last skip
  had this cause is unknown.
  Reporting the end of the log as the end of every epoch would close it, but is a false answer that hides the truncation by a restore.
  A retriable error for an OffsetForLeaderEpoch that follows records of a later epoch on its connection was not tried. That state would have to
  survive a takeover, and does not cover a validation at another node.

A 40-minute soak of 1.5.0 beside 1.4.0 had one repeat of eight records by a librdkafka consumer, after a pause of 0.7 s in its reads. It was not traced.

## Closing the client's race

`rd_kafka_toppar_leader_update` replaces the position that is being validated, and the response handler compares the answer with the new one.
After `FENCED_LEADER_EPOCH`, librdkafka forces a Metadata request and validates its current position, or repeats the old query after 500 ms.
`ValidationTracker` uses that. The options for when to refuse:

| Rule | Result |
|---|---|
| The requested epoch is at least 2 below the current one, for every named client | Not built. It refuses the consumers of idle partitions after each second change of primary, and franz-go as well. |
| This connection has returned records of a later epoch | Not built. It is exact, but a takeover loses it. It also misses a response that the thread of the old leader is still parsing. |
| **The log has records between the two epochs, or this connection has already fetched at the current one; only for version 2, the only one that librdkafka sends** | Chosen. It costs a second query, for the end of the epoch before the current one. |

One refusal is not always enough: a repetition by the 500 ms timer has the old position, and a slow Metadata response can replace that again. The tracker
tells the two apart by the time and the epoch of the repetition, and refuses up to three times. The race therefore needs a Metadata response that takes
more than 1.5 s and then arrives within the round trip of the fourth query. An unbounded rule would stall a client with a round trip above 250 ms for good.

Measured with librdkafka 2.16.0, six partitions and six in-place upgrades, on an unoptimized build and a loaded machine:

| Consumer | Validations | Refused | Time of a validation |
|---|---|---|---|
| At the end of the log, four runs | 24 in each | 0 | Not measured |
| Lagging by several epochs, one run | 22 | 18 | 23 to 164 ms if refused; 11 to 28 ms otherwise |
| Starting from an old commit | | 0 | |

Tests: the process test above, which now passes, and `tests/unit/kafka/epoch_validation_test.cpp`.
