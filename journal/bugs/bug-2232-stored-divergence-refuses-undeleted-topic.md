# Bug 2232: a stored divergence refused the undeleted original topic

- **Found by** an independent test of the fix of bug 1226. No release has this regression.
- **Symptom:** A source topic was recreated, which the mirror reported, and `topic undelete` restored the original. A partition whose last copied record had expired was refused from then on.
- **Cause:** The stored divergence did not say in which topic it had been seen.
- **Fix:** `SourceHistory::is_divergence_foreign` is set while all evidence has come from other topic IDs than the copied one. Such a divergence is ignored if the source has the copied ID again.
- **Rejected:** Storing none for another ID. A record of one partition identifies a topic that was restored from its copy, so its ID would not keep the evidence.
- **Cost:** Two requests when a divergence is stored, and one when a foreign one is read.
- **Test:** `test_divergence_of_a_recreated_topic_ends_with_an_undelete`, also for an original that had diverged itself.
