# Bug 433: a group of five started no view although one member reached a majority

- **Found by** the `core` tester.
- **Symptom:** Two members were down, and two others could not reach each other. No view started, and the status called the disks of those two possible old copies.
- **Cause:** A vote counts toward 3 of 5 only after its sender has seen a member other than the primary in the view. Without a link to one, the
  voter lowered the vote's scope, which the status took for a missing proof.
- **Fix:** Once the primary has a member's vote and has seen another member in the view, it tells the voter, which then raises its scope. The primary
  must not raise it itself: the voter could have been restored, and have joined an earlier view, before the observer had this one. The signal is a
  `next_view` below the view, which no release sends and every release ignores, so no format changes. Primary and voter both need 1.5.0.
- **Test:** `tests/regressions/test_433_five_members_partial_partition.py` and `FreshnessProof.ThreeOfFiveServeAlthoughOnlyOneReachesBothOthers`.
  The model `freshness_views.pml` already lets a voter count any member that has the view. It does not cover a signal that is delayed across a restore of the observer, followed by one of the voter.
- **Cost:** None measured. Such a view change takes one more heartbeat.
