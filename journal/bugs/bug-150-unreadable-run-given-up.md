# Bug 150: carried records that one boot could not read were lost

**Found by** an independent test. The block of a run was unreadable during one boot of every member. Its offsets stayed damaged, and
the intact file was deleted.

**Cause.** The replica ran without the run, and its next checkpoint no longer named it.

**Fix.** If the log has a bad block, a checkpoint that lacks a run counts as lost. Its files [stay](bug-125-read-error-deletes-checkpoints.md) for the next boot.

**Test.** `CheckpointLogTest.RunThatMayBeUnreadableIsNotGivenUp`.

**Cost.** Such a replica is refilled instead of repaired, and a partition without an intact majority stops.
