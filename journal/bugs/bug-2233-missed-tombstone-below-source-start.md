# Bug 2233: a missed tombstone goes unnoticed below the source's start (open)

- **Found by** an independent test of the fix of bug 2211. Release 1.6.0 has it too.
- **Symptom:** With `compact,delete`, a tombstone expires while no mirror runs, and the source's start passes the key's older record. The mirror exits with 0, and the copy has the key.
- **Cause:** The comparison starts at the higher of the two starts.
- **Why no comparison can find it:** Take a second history, in which the removed offset held an update of another key. The source's log and the copy are the same in both, but there retention has removed the key, and the copy rightly keeps it.
- **Options, judged by reasoning:** Failing for each such key would fail every late backup of a `compact,delete` topic, because the target's retention starts later. Deleting the target's records below the source's start would let a mistaken DeleteRecords destroy the backup.
- **Test:** `test_missed_tombstone_of_a_record_below_the_start_of_the_source`, an expected failure.
