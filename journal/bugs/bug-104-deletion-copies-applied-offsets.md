# Bug 104: `group undelete` lacks acknowledged commits

- **Found by** two independent tests.
- **Symptom:** Commits that were in flight before a DeleteGroups were acknowledged, and `group undelete` restored the offsets from
  before them.
- **Cause:** The copy was made from the applied state, but the deletion follows the proposed commits in the log. OffsetDelete and
  the log line had the same mistake.
- **Fix:** The primary keeps the offsets that its unapplied changes set or delete, and `find_latest_offsets` gives the state to
  which the next entry will be applied. Deferring the deletion was rejected by reasoning: a steady stream of commits would starve
  it.
- **Test:** `tests/process/consumers/test_deletion_copies_pending_commits.py`; `DelayedQuery.DeletionCopiesACommitThatIsNotApplied`.
- **Cost:** The primary holds a second copy of each active group's latest commit.
