# Bug 4267: after a restore of its coordinator, a restarted exactly-once application reads nothing

- **Status:** open, at formats 8 and 9.
- **Found by:** an independent test of the fix of bug 1223.
- **Symptom:** the lost transaction had sent offsets to an intact group. The restarted consumer got no record and no error until `vrlog group reset`.
- **Cause:** only an update of the successor ends the predecessor's row in the offset participant. The application sends none, because it first waits for stable offsets. The row has no timeout.
- **Not tried:** when OffsetFetch finds a row that has been open for longer than its timeout, the participant asks the ID's coordinator.
- **Test:** `RestoredCoordinator.RestartReleasesTheOffsetsOfALostTransaction` is the expected failure.
