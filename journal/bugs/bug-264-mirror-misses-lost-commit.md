# Bug 264: a following mirror did not notice that the target had lost a commit

- **Found by** an independent test.
- **Symptom:** after a recreation of the target's topic, `group delete` or `group reset` there, an unchanged commit stayed missing or lower for up to 33 minutes. The mirror reported no lag.
- **Cause:** it skipped each commit that equalled the one it had last copied, without asking the target.
- **Fix:** a commit counts as copied only while the target has that offset or a higher one.
- **Second fix:** an independent test found that the first one undid a `group reset` behind a promotion, because it read the target after the check for one. That read now comes first.
  It also found that a recreated target stayed empty beside an idle source. A new topic ID in the target now starts a new session.
- **Test:** `tests/process/mirror/test_mirror_misses_lost_commit.py`.
- **Cost:** each comparison sends the target one FindCoordinator and one OffsetFetch for each copied group, one after another.
  With 1,000 groups on a loaded machine, a commit took 4.3 to 6.2 s to copy, against 2.9 to 4.7 s.
