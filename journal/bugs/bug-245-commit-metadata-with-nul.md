# Bug 245: the mirror writes its own memory into commit metadata

- **Found by** an independent test.
- **Symptom:** the bytes after a U+0000 in a commit's metadata were replaced by heap memory, twice including the source's password.
- **Cause:** librdkafka copies the metadata as a C string, and reports its full size.
- **Fix:** the mirror reads up to the null character. It names such a commit, and does not copy it.
- **Test:** `tests/process/mirror/test_mirror_progress.py::test_reports_commit_metadata_that_it_cannot_read`.
- **Cost:** that group's offset must be set by hand. The test's script, which expects an exact copy, still fails.
