# Bug 263: a restart during a repair made the cluster healthy

- **Found by** an independent test.
- **Symptom:** A node booted with only its first segment file, or was restarted during the repair of all its files. It was in sync and led, with 110 KB
  of 2.2 MB, and `cluster status` was healthy and safe.
- **Cause:** Damaged ranges are only in memory. The boot compared the files with the checkpoint's list, but used the result only if the first file was missing.
- **Fix:** The boot reads one offset of each run of listed segments that have no file. That records the damage from the real end of the preceding file,
  and [164](bug-164-health-ignores-damage.md) reports it. Declaring the range damaged without a read would be wrong if an earlier repair has stored it in that file.
- **Test:** `tests/process/damage/test_restart_forgets_damage.py`.
- **Cost:** One read for each such run. The member counts as undamaged until it ends.
- **Second fix:** A restart still forgot the damage if every listed file existed. Each damaged range now has an empty file `<start>.<end>.damaged`. Boot reads
  those ranges from the device, which records the damage again or removes the marker. It needs no format, because 1.5.0 skips names with another suffix.
- **Rejected:** A marker with only the start, which a crash leaves one repaired chunk behind, so that its probe succeeds. Trusting the marker without a read, which
  would refuse intact records after 1.5.0 has repaired them.
- **Limit:** A crash between the read that finds damage and the creation of its marker, or a disk that has no inode for it.
- **Tests of that:** `Damage.IsFoundAgainAfterRestartWithoutRead`, `Damage.RestOfInterruptedRepairIsFoundAfterRestart`, `Damage.MarkerOfIntactRecordsIsRemoved`.
