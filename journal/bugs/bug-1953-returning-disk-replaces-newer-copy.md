# Bug 1953: a returning disk replaces a newer copy of the same member

- **Found by** a simulator seed, as a vote that lacked an acknowledged entry. By reading, 1.5.0 has the same ranking.
- **Trigger:** a replica moves between two disks of a node. The source is then restored from a backup that precedes the move, and so has no move marker.
  That copy recovers and serves while the target is absent. When the target returns, its higher boot count marks the source as restored again.
- **Cause:** the boot preferred any copy that was not restored, and so archived the one with the later promises.
- **Effect:** the older copy voted as an unproven disk. With `cold_start_quorum = "majority"`, it and one lagging peer lost an acknowledged record.
- **Fix:** a restored copy whose log is ahead of every other copy of the same member is kept. It recovers from its peers, as any restored replica does.
- **Wrong first fix (bug 1990, never released):** it also compared the views. A restored sole member raises its view every 10 s while it waits, so the boot
  archived the complete copy of the returning disk. An independent test found that in six of six runs.
- **Incomplete second fix (bug 1991, never released):** being ahead of any one copy sufficed. With three disks, a restored copy that was ahead of an
  older backup thus ranked with the complete copy, and won by its view. A review found that.
- **Test:** `LostVolume.ReturningTargetOfAMoveDoesNotReplaceANewerRestoredSource`, `Volumes.RestoredSourceThatStartedNoViewDoesNotReplaceTheTargetOfAMove`,
  `Volumes.RestoredSourceThatIsAheadOfAThirdCopyDoesNotReplaceTheTargetOfAMove`.
