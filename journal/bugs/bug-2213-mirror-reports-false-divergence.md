# Bug 2213: a compacted source was called diverged under another policy

- **Found by** an independent test of 1.6.0.
- **Symptom:** After a change to `delete`, or with `--skip-settings` or `--config cleanup.policy=delete`, every run said `has diverged`.
- **Cause:** An absent last record was allowed only if the settings meant for the target had `compact`.
- **Fix:** An absent record is no evidence under any policy. The leader epochs or a comparison decide. `--skip-settings` now reads the source's policy, and ignores a denial.
- **Cost:** One DescribeConfigs for each topic and sync under `--skip-settings`.
- **Test:** `test_removed_record_is_no_divergence_under_another_policy`, `test_undeleted_source_with_new_epochs_is_no_divergence`.
