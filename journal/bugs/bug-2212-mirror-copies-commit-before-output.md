# Bug 2212: a standby got the offsets of a transaction without its records

- **Found by** an independent test of 1.6.0.
- **Symptom:** Another producer's open transaction held the output back. After a failover the input counted as processed, and its output did not exist.
- **Cause:** A commit was limited only by the copy of its own partition.
- **Fix:** `CommitBarrier` holds commits until every partition's copy has reached the end that the source had after they were read. A run without `--follow` copies up to those ends in a second session.
- **Cost:** The commits are as old as the slowest partition's copy, and an open transaction delays all of them. They do not wait for a topic that is suspended for an unavailable partition, because the manual promises that.
- **Test:** `test_follower_copies_no_commit_before_the_records_of_other_topics`, `test_run_copies_the_records_that_precede_its_commits`.
