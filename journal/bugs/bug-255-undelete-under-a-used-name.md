# Bug 255: consumers skip records after `topic undelete OTHER --as NAME`

- **Found by** an independent test.
- **Symptom:** a librdkafka 2.14.1 consumer had read 20 records of `events`. Another topic was restored under that name, and the
  consumer read 30 of its 50 records, without an error.
- **Cause:** the fix of 154 tells two logs apart by their leader epochs, but only the topics of one name get distinct epochs. Both logs
  had epoch 1.
- **Fix:** From format 7 such an undelete stores its leader epoch as `min_record_epoch`. Clients see it in place of every lower one: in
  the batches of a Fetch, ListOffsets, OffsetForLeaderEpoch and OffsetFetch. The topic then looks like one that was created at that time, so
  a lower epoch in a request is another topic's and ends at the start of the log. A commit with such an epoch gets
  `FENCED_LEADER_EPOCH`. Stored batches do not change. Below format 7 the undelete is refused without `--force`.
- **The same mistake elsewhere:** A rename freed the old name without raising the minimum for its next topic. It now does so, as a purge does.
- **Test:** `tests/process/topics/test_undelete_under_a_used_name.py`, and with librdkafka
  `test_consumer_reads_topic_restored_under_its_name_from_the_start`.
- **Cost:** A Fetch copies the batches that precede the undelete. Below format 7, every `--as` needs `--force` once any topic has been purged or renamed.
  Offsets that were committed before the undelete lose their own epoch, and so no longer show an earlier truncation.
- **Limits:** A control primary of 1.4.0 neither refuses nor sets the epoch. A revert forgets it, so a consumer that has not yet validated its position is unprotected again; see also [bug 261](bug-261-revert-lowers-record-epochs.md).

## Second fix

The first fix set the epoch only where the two topics might share one, and stored a foreign commit with epoch 0 for the next consumer to validate.
An independent test broke both:

- A second replacement after a revert or a forced undelete was taken for one with distinct epochs.
- librdkafka does not validate a committed offset, so it skipped records after a late commit.
- Without the epoch, OffsetForLeaderEpoch answered -1 for up to 85 ms, and the falling epochs of the records stopped librdkafka's automatic commits.

Every undelete that replaces a topic now sets it, and the commit is refused. A consumer of the original that was paused throughout therefore starts over too.

## Designs rejected on paper

| Design | Why not |
|---|---|
| End every epoch from before the undelete at the start of the log | The restored batches have those epochs too. A consumer that is reading them sends the same OffsetForLeaderEpoch request, and would start over at each change of primary. So would a group with an offset from before the deletion. |
| Give each new topic epochs above those of all others | It does not help existing topics, and two live topics overlap again after 100 view changes. |
| Only refuse a name that a deleted topic has | It removes the only way to replace a topic, and a purge lifts the refusal while the consumers still run. |
