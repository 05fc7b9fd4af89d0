# Bug 160: a librdkafka consumer skips records after two changes of primary

- **Found by** the `groups` tester, as a gap in the fix of [147](bug-147-fetch-with-stale-epoch.md).
- **Symptom:** librdkafka 2.14.1 consumers that were behind their prefetch skipped 17 to 55 records, 11 times in 36 faults of single
  nodes. Graceful restarts sufficed.
- **Cause:** a Fetch with the stale epoch 9 got the batches of epoch 9, while the client was validating a position of epoch 8.
  librdkafka compared the end of epoch 8 with its advanced position, saw a truncation, and discarded its prefetch.
- **Fix:** as in Kafka, a Fetch with an epoch below the primary's gets `FENCED_LEADER_EPOCH` and no records. This replaces the two
  narrower rules of 147 and 154. A consumer at the end of the log still gets no error until there is a record. Ending the response
  with the position's epoch is not possible: librdkafka always sends -1 as `last_fetched_epoch`.
- **Test:** `tests/process/consumers/test_fetch_after_two_primary_changes.py`. The test of 147 expected the records of the stale
  epoch, and now expects the error. The tester's load, at a load average near 200, had no skip in 71 faults of
  single nodes, and one in 41 faults that included kills of all nodes. That one was not traced.
- **Cost:** a consumer that lags refreshes its metadata and backs off at the change of primary, and no longer at the end of its epoch.
- **Open:** the client's race remains for a Fetch whose epoch is current when the primary answers it. `tests/process/consumers/test_fetch_response_during_validation.py`,
  an expected failure, showed it with librdkafka 2.16.0 in 40 of 40 runs. It delays packets so that the client sends OffsetForLeaderEpoch, and then
  reads the Fetch response, a Metadata response and the epoch's end, in that order. The Metadata response replaces the position that is being
  validated (`rktp_offset_validation_pos`), so the true end of the older epoch looks like a truncation. Without that response, two runs skipped nothing.
  By reading, a Kafka broker gives the same answers, and `auto.offset.reset=error` turns the skip into an error. Whether the tester's last skip
  had this cause is unknown.
  Reporting the end of the log as the end of every epoch would close it, but is a false answer that hides the truncation by a restore.
  A retriable error for an OffsetForLeaderEpoch that follows records of a later epoch on its connection was not tried. That state would have to
  survive a takeover, and does not cover a validation at another node.

A 40-minute soak of 1.5.0 beside 1.4.0 had one repeat of eight records by a librdkafka consumer, after a pause of 0.7 s in its reads. It was not traced.
