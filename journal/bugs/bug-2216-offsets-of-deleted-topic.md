# Bug 2216: a cut-off coordinator serves a deleted topic's offsets

- **Found by:** an independent test.
- **Symptom:** After a confirmed DeleteTopics, a coordinator without a link to the control primary returns and accepts the topic's offsets.
- **Cause:** The confirmation waits only until no append can be acknowledged. `are_coordinators_informed` gates only the reuse of the name.
- **Fix:** A coordinator's primary repeats its `DeletionSurvey` twice in each `session_timeout`. The confirmation waits until every coordinator knows of the deletion (`may_serve_offsets`),
  or until a majority of each coordinator partition has known of it for two `session_timeout`s.
- **Rejected, by reasoning:** Waiting for every primary would leave each deletion unconfirmed while such a link is down. A fence by the members would need no timer, but would stop all consumer groups
  of a partition whose third member is down. A survey only without a control session would miss a node whose session is with a deposed control primary.
- **Cost:** Two small calls a second for each coordinator partition of three members. A deletion beside a cut-off coordinator takes 4 s longer. While a partition of `__consumer_offsets` has no majority, a deletion applies but ends with a timeout.
- **Limit:** Like the reads of a fenced primary, this relies on time. A primary that can commit but completes no survey for 4 s, or that runs release 1.6.0, still serves those offsets.
- **Test:** `CutOffCoordinator.AcceptsNoCommitAfterAConfirmedDeletion`.
