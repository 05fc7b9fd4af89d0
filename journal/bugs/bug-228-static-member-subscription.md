# Bug 228: A static member that restarts with another subscription keeps its assignment

- **Found by** an independent test.
- **Symptom:** The member got records of its old topic, and none of its new one.
- **Cause:** `replace_static_member` started a rebalance only for another protocol name.
- **Fix:** For the protocol type `consumer`, it also does so if the subscribed topics differ. It does not compare the whole metadata,
  whose owned partitions change at every restart.
- **Test:** `tests/process/consumers/test_static_member_subscription.py`.
- **Cost:** None.
