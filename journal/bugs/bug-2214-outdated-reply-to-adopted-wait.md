# Bug 2214: a long poll returned deleted records and stale offsets

- **Found by:** an independent test.
- **Symptom:** After a packet loss of 200 ms between the primary and the consumer's node, a Fetch returned a record whose deletion had been confirmed before the Fetch was sent.
- **Cause:** A Fetch adopts the wait of an earlier one. The primary had answered that wait before this Fetch existed, and the reply was used whatever its age.
- **Fix:** The reply to a wait has `answer_time`, before which it was not produced. A Fetch that is over 2 ms younger, or that gets no records, asks for
  confirmed offsets instead. For a forwarded reply, `PeerClock` converts the frame's send time with an upper bound on the clock offset, which every
  round trip supplies, so a constant delay hides nothing. A reply that waits over 5 ms in the primary's own queue loses its records, because the frame's time would be too late.
- **Rejected:** The existing offset of the last reply, which includes the delay that is to be measured. The highest recent offset, which takes a constant delay for the baseline.
  A query for every adopted wait, which puts two round trips into each tail read. The suggested tolerance of 100 ms: an append and a deletion take less.
- **Test:** `DelayedFetchReply.HasNoRecordThatWasDeletedBeforeTheFetch`.
- **Cost:** A clock read for each reply to a wait and for each read request. A reply that crosses the next Fetch costs a query, as it did if it arrived
  just before. Below format 4, frames have no time, so a forwarded consumer needs a query after most waits.
- **Remains:** The 2 ms, which are the resolution of `send_time_ms`.
