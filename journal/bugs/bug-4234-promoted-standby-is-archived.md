# Bug 4234: a node archived the standby that a pending reconfiguration promoted

- **Found by** an independent test.
- **Symptom:** A disk failed while the third member could not acknowledge, so the promotion of the learner on the other disk stayed uncommitted. The node restarted with both disks,
  and 17 of 60 partitions had no majority afterwards.
- **Cause:** The standby was archived as soon as the old member voted in a view. That member's own acknowledgement then committed the epoch that names the standby.
- **Fix:** The standby stays while the member's log ends with an uncommitted reconfiguration, and until the log of its view is durable and that view has committed an entry.
- **Cost:** A standby is removed one commit later.
- **What remains:** If the cache has dropped the last committed entry, a backup relies on its durable log alone. With the primary's, that is a majority of three members, but not of five.
- **Test:** `Standby.ThatAPendingReconfigurationPromotesIsKept`.
