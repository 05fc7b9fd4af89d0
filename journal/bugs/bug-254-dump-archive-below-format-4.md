# Bug 254: below format 4, `dump-archive` called an intact checkpoint damaged

- **Found by** an independent test.
- **Symptom:** The dump of a forked replica had a `damage` line in place of its state.
- **Cause:** Such a checkpoint has the label of format 4, so that older releases refuse it, and its state has the group's format. The dump decoded both by the label.
- **Fix:** It decodes the state at the version that the snapshot names, as a node does.
- **Test:** `tests/process/salvage/test_dump_archive_below_format_4.py`.
- **Cost:** None.
