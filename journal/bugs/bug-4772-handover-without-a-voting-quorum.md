# Bug 4772: a primary hands over to a member that cannot start a view

- **Found by** one run of a process test under load.
- **Symptom:** Of five members, one is down and one has rebooted and is still catching up. When a third fails, appends wait until a member returns,
  although the primary would have had a majority after the catch-up.
- **Cause:** The failure makes every member ineligible, and the primary noticed it first. `step_down_unless_eligible` then handed over on a heartbeat that
  still called the successor eligible. The rebooted member gets its proof only by joining a view, and no new view could start without that proof.
- **Fix:** For `failure_timeout` after it has lost its voting quorum, a primary does not hand over. Its own announcement makes the peers check theirs meanwhile.
  If only the primary lacks the quorum, as in a partial partition, the handover comes that much later.
- **Test:** `FreshnessProof.PrimaryKeepsItsViewWhenAFailureEndsEveryVotingQuorum`.
