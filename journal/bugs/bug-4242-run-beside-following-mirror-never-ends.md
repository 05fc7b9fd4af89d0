# Bug 4242: a run beside a following mirror did not end while the source was in use

- **Found by** an independent test of the fix of bug 2212. No release has this regression.
- **Symptom:** With 200 topics, a run without `--follow` repeated `the offsets of group "billing" changed during the copy` for more than 60 s.
- **Cause:** Under writes, commits are admitted one session after they were read. The following mirror had copied a higher one by then, so the run started again.
- **Fix:** `GroupSynchronizer::select_commits` keeps a higher offset if a mirror has copied it and the source's latest commit has reached it. In a renumbered copy, the record before that offset decides.
- **Cost:** With `--renumber`, one fetch from the target for each such commit.
- **Test:** `test_run_accepts_a_later_commit_that_another_mirror_has_copied`.
