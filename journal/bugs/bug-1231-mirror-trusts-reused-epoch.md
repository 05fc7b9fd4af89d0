# Bug 1231: the mirror trusted a reused leader epoch, and joined two histories

- **Found by** an independent test of the fix of bug 1226. No release has this regression.
- **Symptom:** A source was restored from a cold backup, reused its epoch, and got a commit marker at the offset of the copy's last record. The mirror exited with 0. The copy lacked 20 records of the source, and had 20 others.
- **Cause:** `SourceVerifier::find_doubts` accepted an epoch that reached the copy's end before it looked at the last record or the gap. An epoch can prove a truncation, but cannot disprove one.
- **Fix:** The gap is always read. An absent last record leads to a comparison of the whole partition, except in a source that compacts, during a session that has already proven its history.
  Without that exception, a mirror that lags behind compaction would compare the partition again and again.
- **Cost:** One comparison at the start of a session for each partition whose last copied record was compacted. Two ListOffsets and a fetch for each sync and each round of appends that follows a gap.
  The comparison was not measured. At under 20 transactions a second, the median lag was 5 and 4 ms, against 6 and 3 ms before.
- **The exception had the same bug**, found by reading: a compacted source was restored in place beside a following mirror, reused its epoch, and compacted the offset of the copy's last record. The mirror appended to the old history.
  A restore restarts the leader, so a copier now excuses an absent record only if its own client has opened no connection since it last saw that partition's record, or since the session's proof.
  - librdkafka's error events were rejected as the signal, because it suppresses some disconnections. Ending the session at each reconnection would restart every copier throughout a roll of the source.
  - It costs one new session and one comparison if compaction removes the record during a reconnection, and one more round of OffsetForLeaderEpoch at the start of a session.
- **Tests:** `test_reused_epoch_hides_no_restore`, which rewrites the stored epoch, because vrlog's restore from a file copy chooses a new one. `test_reused_epoch_hides_no_restore_from_a_following_mirror` restores in place.
