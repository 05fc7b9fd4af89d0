# Bug 506: Retained records block a revert (open)

- **Found by** a review of the documented limits.
- **Symptom:** A revert below format 5 is refused until the compressed segments expire, and one below format 3 until the compact ones do.
- **Cause:** The older releases cannot read those layouts.
- **Not tried:** A fix must rewrite every retained segment on every replica, which needs the disk space of the uncompressed records.
  Format 7 adds no layout, so records never block a rollback to 1.4.0.
- **Test:** `tests/process/upgrades/test_records_block_revert.py`, an expected failure.
