# Bug 167: a topic that is recreated under a new control primary gets a lower leader epoch (partly open)

- **Found by** the `clients` tester.
- **Symptom:** A partition had epoch 111. Its topic was deleted, all nodes restarted, and the topic was created again at once, with epoch 100. A running librdkafka
  consumer read 30 of the 50 new records, and a late commit was accepted. A purge just after a control failover did the same in 2 of 9 runs.
- **Cause:** The new topic starts 100 above the old one's last report. Reports are in the control primary's memory, and a missing one counted as epoch 0.
- **Fix:** A deletion stores the highest known epoch in a hidden setting. The control primary also uses the leaders that its node knew before it was elected.
- **Test:** `tests/process/consumers/test_recreated_topic_with_lower_epoch.py`.
- **Cost:** One setting for each deleted topic. No format changes.
- **What remains** (an expected failure): the control primary's node has restarted, and the topic is deleted and replaced before its partition reports. So does a deletion by 1.4.0.
  The name could stay reserved until every partition has reported, but one that never elects a primary would then block the purge. That was not tried.
