# Bug 145: the mirror changes a promoted topic

- **Found by** an independent test.
- **Symptom:** the link to the source returned after `topic promote`. The mirror raised a commit over 500 unread records, and shortened the
  retention.
- **Cause:** the target's state was read before the requests to the source, which can take seconds, and commits were capped at the target's
  current end.
- **Fix:** the state is read again after the last request to the source, and commits are capped at the verified end. The target does not
  itself refuse a mirror's `topic.alter`, so a promotion between that last listing and the change still lets one change of settings through.
- **Test:** `tests/process/mirror/test_mirror_progress.py::test_promotion_during_a_request_to_the_source_ends_all_changes`.
- **Cost:** one more `topic.list` in each `--sync-interval`.
