# Bug 1235: a promotion needed no `--force` while the mirror could not read the commits

- **Found by** an independent test of the fix of bug 1232. Release 1.6.0 has it too, if the mirror starts during the outage.
- **Symptom:** A group's coordinator in the source was unavailable, and the mirror was restarted. `topic promote` succeeded, and the group kept an old offset, or none.
- **Cause:** The set of topics with delayed commits started empty, and changed only when the commits could be read. It also counted commits as copied once they were admitted, and took an incomplete listing for a complete one.
- **Fix:** The set is computed for each comparison. It has all topics unless the commits were read with every coordinator available, and otherwise those whose commits differ from the last ones that were copied.
  After the copy, the mirror stores the same comparison again with the smaller set. Its number does not rise, because `promote` counts comparisons to find one that began after it.
- **Left as it is:** A group that the mirror omits and names, such as one with members in the target, does not block a promotion.
- **Cost:** A second commit of the progress in each sync that has copied a changed commit. While any coordinator of the source is unavailable, every topic of the mirror needs `--force`.
- **Tests:** `test_run_that_could_not_read_the_commits_permits_no_promotion` and `test_promotion_waits_for_an_unavailable_coordinator_of_the_source`.
