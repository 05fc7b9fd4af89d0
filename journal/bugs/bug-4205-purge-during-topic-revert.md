# Bug 4205: purging a topic whose revert is pending kills every control primary

- **Found by** an independent test: `upgrade revert --topic` beside a failed node, and then `topic delete --purge --force`.
- **Cause:** `PendingRevert::topics` kept the ID of the removed topic, and `list_revert_blockers` dereferenced its record. The ID is replicated, so each successor crashed too.
- **Fix:** `deselect_topics` takes a topic out of a pending revert or finalize before its removal. An empty selection means every topic, so the change ends with its last one.
  `advance_format_change` calls it first, which rescues a cluster that 1.6.0 has stopped.
- **Tests:** `LateRevertBlocker.PurgeOfTheLastSelectedTopicEnds*` and `RevertThatNamesARemovedTopicEnds`. The control model runs `list_missing_references` after each operation that changes the metadata.
- **Cost:** one more metadata version for such a purge.
- **Not done:** the simulator does not run `list_missing_references`.
