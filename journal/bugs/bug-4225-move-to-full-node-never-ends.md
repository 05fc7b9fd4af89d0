# Bug 4225: a move to a nearly full node cannot be cancelled, and blocks a rebuild

- **Found by** an independent test.
- **Symptom:** the move of a sole replica waited for good. A second full receiver was never dropped, and 110 s after a member's death nothing was rebuilt.
- **Cause:** a dropped learner deletes its copy, while a primary with older metadata may be making it a member. One epoch therefore allows dropping only a minority of the targets, once. The primary started no new epoch during a move.
- **Fix:** the primary starts an epoch with its present members whenever `has_abandoned_move` is set, and the planner sets it for a cancellation that it may not make. The delta that records a new epoch drops every learner without space. That is safe for any number of them, because no primary ends an epoch before it has that delta.
- **Test:** `CancelledCopy.SoleMemberStaysAndCanMoveAgain` and `BothReceiversRunLow`.
- **Cost:** one more epoch for each cancelled copy. A primary of 1.6.0 ignores the request until it is upgraded.
- **Left alone:** a learner of a higher `--replicas` has no member to give its slot to, and still waits for space.
