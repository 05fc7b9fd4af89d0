# Bug 2236: a false `may have missed a tombstone` stopped a failback or an upgraded mirror

- **Found by** an independent test of the fix of bug 2233. No release has this regression.
- **Symptom:** Seconds after the last run, with `delete.retention.ms` at one day, a failback of a `compact,delete` topic failed, and the message told the operator to delete records of the original. So did the first run on a copy of release 1.6.0.
- **Cause:** Such a copy has no time of a check, which counted as a check in 1970.
- **Fix:** A removed tombstone was appended after the record before its gap. Without the time of a check, the mirror goes by the timestamp of the copy's last record before the first unchecked gap.
- **Rejected, by reasoning:** A notice instead of the failure would bring bug 2233 back for a failback after a long outage.
- **What remains:** Producers choose timestamps. With old ones, or in a partition that was idle for `delete.retention.ms`, the mirror cannot tell and still fails; `--keep-unverified-keys` then continues without a deletion.
  A timestamp that is ahead of its append extends the accepted delay by as much, in that one check.
- **Test:** `test_failback_fails_only_if_a_tombstone_can_have_expired`.
