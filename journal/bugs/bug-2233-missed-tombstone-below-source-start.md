# Bug 2233: a missed tombstone goes unnoticed below the source's start

- **Found by** an independent test of the fix of bug 2211. Release 1.6.0 has it too.
- **Symptom:** With `compact,delete`, a tombstone expires while no mirror runs, and the source's start passes the key's older record. The mirror exits with 0, and the copy has the key.
- **Cause:** The comparison starts at the higher of the two starts.
- **Why no comparison can find it:** Take a second history, in which the removed offset held an update of another key. The source's log and the copy are the same in both, but there retention has removed the key, and the copy rightly keeps it.
- **Fix:** The mirror says that it cannot tell, and exits with 1. It does so only if all of this holds: it has passed a gap later than `delete.retention.ms` allows, compaction has removed a record there,
  and the copy has a live key whose records all precede the source's start. The message has the `partition delete-records` that removes those records.
- **Cost:** A backup of a `compact,delete` topic that runs less often than `delete.retention.ms` needs that command whenever keys have expired, also if none was deleted. The comparison takes its second pass for each such partition.
- **Rejected, by reasoning:** Deleting those records without the operator would let a mistaken DeleteRecords destroy the backup. Applying the rule to the offsets that release 1.6.0 has copied, which have no time of a check,
  would stop every following mirror of such a topic at its upgrade. A tombstone that this release has missed therefore stays unnoticed below the source's start.
- **Tests:** `test_missed_tombstone_of_a_record_below_the_start_of_the_source`, and the two after it, which must not fail.
