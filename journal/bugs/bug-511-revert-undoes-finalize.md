# Bug 511: One `upgrade revert` does not undo one `upgrade finalize`

- **Found by** the release checks, and for single topics by an independent test.
- **Symptom:** After a finalize from format 4 to 6, a revert ended at format 5 with status 0, and 1.3.0 refused the disk.
- **Cause:** A finalize can skip formats, but a revert went back exactly one.
- **Fix:** A revert passes through any number of formats. Its default is the cluster's level for a topic that is above it, and otherwise
  `FormatState::previous_level`, which format 7 adds. If segments block a later step ([bug 506](bug-506-records-block-revert.md)), it fails.
- **Test:** `tests/process/upgrades/test_revert_undoes_finalize.py`.
- **Cost:** A script that wants one step must pass `--format-version`.
- **Open:** Older formats cannot hold the field. A finalize that ends below 7 therefore records nothing, and neither does one whose
  control primary fails before its group has converted. The default is then one format.
