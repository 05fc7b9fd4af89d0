# Bug 4003: during a digest mismatch, restart permits counted a member that was down

- **Found by** an independent test.
- **Symptom:** beside one dead member of five, two drains succeeded, and the group lost its majority.
- **Cause:** a diverged group has no members in sync, so all counted. The fix of [bug 260](bug-260-absent-member-stops-digests.md) lets a mismatch begin beside a dead member.
- **Fix:** a member that is down does not count.
- **Test:** `tests/process/upgrades/test_permit_counts_down_member.py`.
- **Cost:** a rollback in a diverged group waits while its other running members are no majority. Start the stopped ones on the old build first.
