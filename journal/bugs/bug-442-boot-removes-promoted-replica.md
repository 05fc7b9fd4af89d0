# Bug 442: a boot removed the current member of a group and kept its predecessor

- **Found by** an independent test.
- **Symptom:** A disk failed, and its replicas were refilled on another. The node stopped just before it recorded their promotion, and all machines
  rebooted with every disk intact. The groups waited for `attest-disk`.
- **Cause:** Of two replicas, the boot kept the member of the newest membership that this node had recorded. The peers had left that membership.
- **Fix:** No local rule can decide it, because the same files result if the promotion was never committed. The boot keeps both. The old member runs, and
  the learner replaces it once the group or the metadata names the learner. The learner is archived once the old member votes and is fresh.
- **Test:** `tests/process/membership/test_boot_removes_promoted_replica.py`.
- **Cost:** The learner's entries stay in memory until that decision. With several such learners of one group, only the first is kept.
