# Bug 434: a drained member and a full disk refuse appends

- **Found by** an independent test.
- **Symptom:** after `node drain 2`, a full disk on node 3 caused `KAFKA_STORAGE_ERROR`, although nodes 1 and 2 had space.
- **Cause:** `depends_on_full_peer` and `is_saving_space` counted the members that are willing to lead.
- **Fix:** both also count a member that can acknowledge, has space and is not far behind. Without the last condition, a member in
  a state transfer would count, and the full backup would stop storing the entries that the group needs to free space.
- **Test:** `tests/process/membership/test_drained_member_beside_full_disk.py`.
- **Cost:** none.
