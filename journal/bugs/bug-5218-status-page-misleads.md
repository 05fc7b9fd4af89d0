# Bug 5218: the status page misleads in six smaller ways

Open.

- **Found by** an independent test, which used the page in Chromium on nine nodes under load.
- **Test:** `test_aborted_roll_is_shown`, for the first row.

| Symptom | Cause | Proposed fix |
|---|---|---|
| An aborted roll reads "No roll is running", a refused one stays after `upgrade abort`, and a blocked one stays at "about 40 s left" | `describeFleetRoll` hides an aborted roll, and shows the estimate in every other state | Show the state that `upgrade status` shows |
| A deleted topic with one replica on a stopped node is a red "Outage" | Its groups count until the purge | Count them apart from those of live topics |
| The colours of the builds can swap when a roll starts | `getBuildColor` gives a colour that two builds hash to to the first | Order the builds by their first appearance |
| 100 unhealthy groups of one topic hide another topic | The list is cut at 100 | Add a count for each topic |
| At 320 px, a name column is 56 px wide, stale data has a contrast of 2:1, and its banner scrolls away | The style sheet | Wrap the row, raise the contrast, and keep the banner in view |
| With answers delayed by 2.5 s, the banner alternates between "Healthy" and "reports no status" | The poll's 2 s and the delay exceed the limit of 4 s | Start each poll 2 s after the previous start |
