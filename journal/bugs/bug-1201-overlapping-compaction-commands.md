# Bug 1201: a change of a compaction setting during a slow commit deletes live keys

- **Found by** an independent test of 1.6.0.
- **Symptom:** every replica deleted a range file that its state still named. A Fetch there was never answered, the status was
  healthy, and `cluster verify` passed.
- **Cause:** the change cancelled the pass, but its command stayed pending. The next pass planned with the old ranges, and took its
  revision only when it stored a file. Its command then ended inside the file of the pending one. `has_file` searched by start offset,
  found the newer file, and so made the older one obsolete.
- **Fix:** three guards, each of which suffices.
  - No pass starts while a command is pending.
  - A pass counts revisions from the one at its start, so a foreign command makes its next one fail.
  - `CompactionState::check_command` refuses a bound inside a range before the proposal.

  Applying a command is unchanged, so a node of 1.6.0 derives the same state. For states that 1.6.0 has damaged, `has_file` searches by
  end offset, which stays sorted. The overlapped file is then kept and repaired, or its reads fail and the status and `cluster verify`
  name it. A pass gives the common offsets to the first range.
- **Test:** `CompactionTest.StartsNoPassWhileTheCommandOfACancelledPassIsPending` loses records without the fix.
- **What failed:** its first version passed on the old code, because files of 2 KiB ended before the second pass's bound.
- **Cost:** after a change of settings, the next pass waits for one commit.
- **Not detectable:** a command of 1.6.0 that started inside a range and ended behind it erased that range from the state.
