# Bug 255: consumers skip records after `topic undelete OTHER --as NAME` (open)

- **Found by** the `groups` tester.
- **Symptom:** a librdkafka 2.14.1 consumer had read 20 records of `events`. Another topic was restored under that name, and the
  consumer read 30 of its 50 records, without an error.
- **Cause:** the fix of 154 tells two logs apart by their leader epochs, but only the topics of one name get distinct epochs. Both logs
  had epoch 1.
- **Test:** `tests/regressions/test_255_undelete_under_a_used_name.py`, an expected failure.

No fix was implemented. These designs were examined on paper:

| Design | Why not |
|---|---|
| End every epoch from before the undelete at the start of the log | The restored batches have those epochs too. A consumer that is reading them sends the same OffsetForLeaderEpoch request, and would start over at each change of primary. So would a group with an offset from before the deletion. |
| Give each new topic epochs above those of all others | It does not help existing topics, and two live topics overlap again after 100 view changes. |
| Refuse a name that a deleted topic has | It removes the only way to replace a topic, and a purge lifts the refusal while the consumers still run. |
| Store the epoch of the undelete, and report it in place of every lower one | Left to try. It must cover the batches of a Fetch, ListOffsets, OffsetForLeaderEpoch and committed offsets, and needs format 7. |
