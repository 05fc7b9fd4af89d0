# Bug 141: a removal deleted the last readable copy of restorable records

**Found by** an independent test. One replica had latent damage below a delayed `delete-records`. `topic alter --replicas 1` kept that
replica, and `undelete-records` then restored unreadable records.

**Cause.** `RemovalCheck` started at the low watermark that clients see.

**Fix.** It starts at the first offset that the state retains.

**Test.** `tests/process/membership/test_removal_skips_restorable_records.py`.

**Cost.** A removal also reads the records whose deletion is delayed.
