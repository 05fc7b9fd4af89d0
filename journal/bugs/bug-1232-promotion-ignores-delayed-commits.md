# Bug 1232: a promotion dropped the commits that the mirror was delaying

- **Found by** an independent test of the fix of bug 2212. No release has this regression.
- **Symptom:** An open transaction in one topic delayed the commits of another. `topic promote` of that one needed no `--force`, and its group never got the commit.
- **Cause:** `promote` reads the stored lag of its own topic, which counted only records.
- **Fix:** The lag is stored after `CommitBarrier` has decided. A topic whose latest commits differ from the admitted ones gets `is_source_growing`, for which a target of 1.6.0 refuses the promotion too.
- **Rejected:** A `problem` in the report. It would hide the lag throughout a long first copy.
- **Cost:** Such a promotion waits for the other topic. A following mirror stores its progress up to 200 ms later, and keeps a further copy of the commits in memory.
- **Test:** `test_promotion_waits_for_delayed_commits_of_its_topic`.
