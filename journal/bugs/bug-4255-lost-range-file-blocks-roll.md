# Bug 4255: a lost range file and one dead member of five block a roll

- **Status:** open. `LastCompactedCopy.ThatEveryMemberHasLostDelaysNoRestartBesideAFailedMember` is the expected failure. The fix of [2202](bug-2202-member-in-sync-without-range-files.md) has caused it; 1.6.0 completes the roll.
- **Found by** an independent test: the first restarted member stayed out of sync, and no other got a permit.
- **Cause:** a file counts as lost only once every member has reported its damage, and a restart forgets that.
- **Proposed fix:** for the restart gate, count it as lost if a majority reports damage and the primary already counts it so.
