# Bug 2225: the lag in seconds vanished for transactional topics

- **Found by** an independent test: a stopped group was 1,012 records and an hour behind, and `vrlog_consumer_group_topic_lag_seconds` had no series for it.
- **Cause:** The lag meter read the first unread batch without an isolation level, which a partition refuses below its last transactional batch.
- **Fix:** It passes the level from format 8. It also skips up to 16 leading markers: a consumer commits the offset of a marker, whose time would be a false lag in an idle partition.
- **Cost:** One more read for each leading marker in a measurement. An aborted record still counts as unread.
- **Test:** `test_lag_in_seconds_of_a_transactional_topic_skips_markers`.
