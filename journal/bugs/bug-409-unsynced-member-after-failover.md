# Bug 409: A new coordinator never removes a member that has not sent SyncGroup

- **Found by** an independent test.
- **Symptom:** The member's heartbeats kept its assignment after a failover, and its partitions went unread.
- **Cause:** Only the primary knew which members had synced.
- **Fix:** From format 7, `MemberRecord::is_sync_pending` is replicated. A small `MemberSynced` change resets it before the response.
- **Test:** `tests/process/consumers/test_unsynced_member_after_failover.py`.
- **Cost:** One change for each member and generation.
- **Open below format 7:** The frozen record has no such field. Assuming that no member has synced would rebalance every group in a roll.
