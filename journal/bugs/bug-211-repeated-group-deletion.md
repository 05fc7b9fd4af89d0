# Bug 211: DeleteGroups deletes a group and answers `GROUP_ID_NOT_FOUND`

- **Found by** an independent test.
- **Symptom:** A peer connection broke before the reply. The offsets were gone, the client got error 69, and no node logged the
  change.
- **Cause:** The router repeated the deletion, and the second execution found no group.
- **Fix:** DeleteGroups, OffsetDelete and LeaveGroup run at most once, like commits. After an unknown outcome the client gets
  `NOT_COORDINATOR`, and a deletion is logged.
- **Test:** `tests/process/consumers/test_repeated_group_deletion.py`.
- **Cost:** The client sees a retriable error where the node used to retry.
