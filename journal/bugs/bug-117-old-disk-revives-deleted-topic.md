# Bug 117: an old disk revives a deleted topic

- **Found by** reading [reversible-deletion.md](../design/reversible-deletion.md), and reproduced by its regression test.
- **Symptom:** One member was down during a deletion, and another returned with a disk from before it. Without contact to the
  control group, they acknowledged appends to the old topic after its name was reused.
- **Cause:** The fence listed nodes, and a confirmation counted for every later process of its node. The third member knew of the
  deletion, but still gave the restored one the report that it needed to prove its freshness.
- **Fix:** For a deleted topic, a node ignores every message of a fenced node and of a process that is not the registered one
  (`may_lack_deletion`). The control primary fences a process whose metadata precedes a deletion before it registers it, and
  counts only the confirmations of the registered process. An old disk must hear a member that knows, so it stays unproven.
- **Test:** `tests/process/topics/test_old_disk_revives_deleted_topic.py`.
- **Cost:** One lookup for each replication frame. A node that restarts without a control quorum rejoins the groups of deleted
  topics only when the quorum returns. No format changes; a member of release 1.4.0 still answers the old disk.
