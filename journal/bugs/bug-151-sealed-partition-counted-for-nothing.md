# Bug 151: disk replacements destroyed a sealed partition

- **Found by** an independent test.
- **Symptom:** Health, readiness and `node drain` all passed during the refill of a sealed partition, so the second replacement took its
  majority. The new test also showed that the survivor of one without a majority was never ready.
- **Cause:** `is_in_service` exempted every sealed group, and `check_caught_up` none.
- **Fix:** Both use `is_in_service`, for which a sealed group counts while it has a majority.
- **Test:** `tests/process/salvage/test_sealed_partition_counts_for_safety.py`.
- **Cost:** A restart waits for the refill of a sealed partition.
