# Bug 4771: a confirmed restore waited for the next view

- **Symptom:** Under load, groups waited 10.5 s after `confirm-restore` on three restored nodes.
- **Cause:** A restored member votes only above the views that its peers first report to it. If one report arrives after a view change has begun, that member cannot vote in the view, which needs every member. Its request to leave the view is no majority, so the replica timeout ended it.
- **Wrong guess:** That the confirmation had to reach the primary during the view change. Over 1,000 simulated orders and delays of the confirmations showed no wait. The logs of real processes then showed a view that began before any confirmation.
- **Fix:** A primary that has selected no log at its view's deadline also asks to leave the view if such a member does. The wait in the test fell from 10.3 to 10.7 s to at most 1.2 s.
- **Test:** `RestoreConfirmation.EndsAViewInWhichAMinorityCannotVote`.
