# Bug 5203: salvage reports a negative count

- **Found by** an independent test of 1.6.0.
- **Symptom:** "Copied -91 records" for a mirror's copy with ten.
- **Cause:** the count was derived from offsets, and a mirrored gap was subtracted twice.
- **Fix:** it counts the records that it packs.
- **Test:** `test_salvage_counts_no_mirrored_gap`.
