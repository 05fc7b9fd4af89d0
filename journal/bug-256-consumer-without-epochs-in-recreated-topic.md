# Bug 256: kafka-python skips the first records of a recreated topic (open)

- **Found by** a tester, once. It repeats whenever the new topic has reached the consumer's position before its next Fetch.
- **Symptom:** A consumer that had read 3 records of the old topic got only the last 3 of the new topic's 6, with no error.
- **Cause:** kafka-python 2.0.2 fetches by name and offset. It sends neither a topic ID nor a leader epoch, by which
  [other clients](leader-epochs-of-recreated-topics.md) follow a recreation.
- **Why it is not fixed:** That Fetch has the same bytes as one from a consumer that has read the new topic up to that offset, or has
  seeked there. A connection could remember the old topic, but the new partition usually has another leader. Starting the new topic above the
  old one's end would need that end from a deleted topic, and clients expect a new topic to start at 0.
- **Test:** `tests/regressions/test_256_consumer_without_epochs_in_recreated_topic.py`, an expected failure.
