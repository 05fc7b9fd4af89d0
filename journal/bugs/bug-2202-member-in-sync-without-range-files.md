# Bug 2202: a member without its range files counts as in sync

- **Found by** an independent test of 1.6.0.
- **Symptom:** after a boot before its peers, the cluster was healthy and safe to restart during the whole repair.
- **Cause:** any four failures made a file count as lost, also an unreachable peer or a lack of space.
- **Fix:** an attempt counts only if every member has answered that it cannot read the file. A peer that has replaced the file
  says so instead.
- **Test:** `LastCompactedCopy.IsAwaitedByAMemberThatBootsBeforeItsPeers`.
