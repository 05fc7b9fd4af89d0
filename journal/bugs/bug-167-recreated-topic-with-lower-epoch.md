# Bug 167: a topic that is recreated under a new control primary gets a lower leader epoch

- **Found by** an independent test.
- **Symptom:** A partition had epoch 111. Its topic was deleted, all nodes restarted, and the topic was created again at once, with epoch 100. A running librdkafka
  consumer read 30 of the 50 new records, and a late commit was accepted. A purge just after a control failover did the same in 2 of 9 runs.
- **Cause:** The new topic starts 100 above the old one's last report. Reports are in the control primary's memory, and a missing one counted as epoch 0.
- **Fix:** A deletion stores the highest known epoch in a hidden setting. The control primary also uses the leaders that its node knew before it was elected.
- **Test:** `tests/process/consumers/test_recreated_topic_with_lower_epoch.py`.
- **Cost:** One setting for each deleted topic. No format changes.
- **Second fix:** A topic that was deleted after a restart, before its partition had reported, still counted as epoch 0. Its epoch is now estimated from the clock, as after a
  restore, plus two margins of 10,000. A topic that the present control primary has created is exempt, so that a quick creation and deletion raises no minimum.
  Reserving the name until every partition has reported was rejected on paper: a partition that never elects a primary would block the purge.
- **Assumption:** The clock is not far behind the time of a restore of that partition. Without a restore, the margins alone cover 20,000 view changes.
