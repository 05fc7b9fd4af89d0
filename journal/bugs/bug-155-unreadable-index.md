# Bug 155: a temporary read error of an index loses intact records

- **Found by** an independent test.
- **Symptom:** in layout 2, one damaged record and 2 s of read errors in the segment's index made 158 intact records behind it unreadable for good.
- **Cause:** any error counted as a missing index. The rebuild stopped at the damage, and overwrote the only file that knew the later batch boundaries.
- **Fix:** only a complete index replaces an unreadable one, and a replica with an unreadable index confirms no lost range.
- **Test:** `tests/process/damage/test_unreadable_index.py`.
- **Cost:** none.
