# Bug 2206: a coordinator with older metadata took `__consumer_offsets` for deleted

- **Found by:** two independent tests.
- **Symptom:** AddOffsetsToTxn got `UNKNOWN_TOPIC_OR_PARTITION` until the coordinator's node had caught up, so for a whole outage of the control group. franz-go does not retry it.
- **Cause:** A new primary asks its members which topics are live, and their replies list only user topics. Since bug 4972 the coordinator also asks for the status of a group's partition.
- **Fix:** An internal topic is always live. The check is at the receiver, so it covers the replies of older releases.
- **Test:** `ReplicatedTransaction.CoordinatorWithOlderMetadataAddsAGroup`.
- **Cost:** None.
