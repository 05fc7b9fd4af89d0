# Bug 4005: members without `peer-generations.frame` deadlock a roll from 1.4.0 (open)

- **Found by** an independent test.
- **Symptom:** In a roll from 1.4.0, two upgraded members of five boot without the file, or one does while another member is down. They stay out of the group until three others
  run 1.5.0, but none of those gets a restart permit. The status and the refusal call the connected members `unreachable or replaced`, also beside a single such member. Only `event=peer_ignored` names the cause.
- **Cause:** The fix of [bug 110](bug-110-lost-peer-generations.md) makes such a member ignore peers that cannot report their generations, and `find_group_blocker` counts it as not in sync.
  That fix stays, because it prevents a loss of records. The shard drops the frames, so the replica, which writes the wait reason, sees silent peers.
- **No fix was tried.** The shard could replace the wait reason while `must_ignore_unmerged` holds.
- **Workaround:** `node upgrade` of the affected node to 1.4.0, and then forward again. This skips the protection of bug 110.
- **Test:** `tests/process/restore/test_roll_beside_lost_generations.py`, an expected failure, for two members.
