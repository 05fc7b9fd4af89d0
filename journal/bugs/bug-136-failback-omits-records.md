# Bug 136: a failback to an emptied partition omits records

- **Found by** an independent test.
- **Symptom:** A had 10 records that B never got, and retained none. The failback exited with 0, and A lacked B's offsets 100 to 109.
- **Cause:** without a record to compare, the target's end was taken for the copied position. The same held if the source had deleted that
  record.
- **Fix:** each partition needs a proof: a record that both sides have, or stored progress. The progress is the metadata of a commit in the
  group `vrlog-mirror`, which needs no new format and ends with its topic. It trails the appends, so the topic counts its promotions: while
  the count is unchanged, only mirrors have appended. In a failback, the source's progress is the proof. A control primary of 1.4.0 neither
  reports nor raises the count; while it runs, only an unchanged end is accepted.
- **Test:** `test_failback_without_common_record_needs_stored_progress` in `tests/process/mirror/test_mirror_progress.py`.
- **Cost:** the mirror needs a right on its groups. A target of 1.4.0 with a partition that has no proof must be copied anew.

An independent test broke the first fix by promoting under 1.4.0. The demotion now raises the count too.

## Promotion and demotion under 1.4.0

If 1.4.0 executed both, the count stayed equal, and the target's own records passed for copied ones once either side had deleted them.

- **Rejected:** a marker that 1.4.0 destroys. The only key that it rewrites is `@mirror.version`, and while that is set, each of its nodes keeps sending
  confirmations to the control group.
- **Fix:** an equal count no longer suffices. The progress moves to a new end only if its record was compared, this process appended it, or it has the header of
  `--renumber`. A copier that finds another end than its own applies the same rule.
- **Test:** It promoted the topic with 1.4.0, with the records deleted on either side, and ended with the [support window](../design/support-window.md).
- **Cost:** a mirror that is killed within `--sync-interval` of an append, and stays down until a side has deleted that record, must copy the topic anew.
