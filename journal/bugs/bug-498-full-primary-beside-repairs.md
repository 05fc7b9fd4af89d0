# Bug 498: a primary with a full disk did not hand over to repairing members

- **Found by** an independent test. No release had it.
- **Symptom:** Appends got `KAFKA_STORAGE_ERROR` while both backups had space and repaired segments, or one repaired and the other was drained.
- **Cause:** Since [487](bug-487-damaged-member-leads.md), a repairing member is a fallback candidate, like one with a full disk. A handover needed a better candidate.
- **Fix:** A full primary without a better candidate hands over to a fallback with space, if the other members that can store records are a majority.
  A view change can still choose the full member, which then hands over.
- **Test:** `tests/process/disks/test_full_primary_beside_repairs.py`.
- **Cost:** A repairing or drained member then leads, and a read of a range that it lacks waits for the repair.
