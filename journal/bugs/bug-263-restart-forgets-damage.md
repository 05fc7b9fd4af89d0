# Bug 263: a restart during a repair made the cluster healthy

- **Found by** the `quorum` tester.
- **Symptom:** A node booted with only its first segment file, or was restarted during the repair of all its files. It was in sync and led, with 110 KB
  of 2.2 MB, and `cluster status` was healthy and safe.
- **Cause:** Damaged ranges are only in memory. The boot compared the files with the checkpoint's list, but used the result only if the first file was missing.
- **Fix:** The boot reads one offset of each run of listed segments that have no file. That records the damage from the real end of the preceding file,
  and [164](bug-164-health-ignores-damage.md) reports it. Declaring the range damaged without a read would be wrong if an earlier repair has stored it in that file.
- **Test:** `tests/process/damage/test_restart_forgets_damage.py`, whose expected failure shows what remains.
- **Cost:** One read for each such run. The member counts as undamaged until it ends.
- **Remains:** A restart forgets the damage if every file that the checkpoint lists exists. That is so during the repair of a damaged file or of the last missing one.
  Missing files after the first are repaired into their predecessor, so a new checkpoint no longer lists them. A read or the scrubber finds the damage again.
  A fix must store the damaged ranges. There was no time to try it.
