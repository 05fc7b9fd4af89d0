# Bug 2216: a cut-off coordinator serves a deleted topic's offsets

Open. No fix was built.

- **Found by:** an independent test.
- **Symptom:** After a confirmed DeleteTopics, a coordinator without a link to the control primary returns and accepts the topic's offsets.
- **Cause:** The confirmation waits only until no append can be acknowledged. `are_coordinators_informed` gates only the reuse of the name.
- **Options, by reasoning:** Waiting for that function too would leave every deletion unconfirmed while such a link is down, because the cut-off primary never learns of it.
  Repeating its `DeletionSurvey` on a timer would only shorten the window. A fix needs both, and a way to tell the control primary that the survey has
  seen the deletion; or the members must fence that primary, as those of the topic's partitions do.
- **Test:** `CutOffCoordinator.AcceptsNoCommitAfterAConfirmedDeletion`, an expected failure.
