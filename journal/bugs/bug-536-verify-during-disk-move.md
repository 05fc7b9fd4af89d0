# Bug 536: `cluster verify` times out while replicas move between disks

- **Found by** an independent test, in 3 of 191 runs beside 114 moves.
- **Symptom:** On a healthy cluster, the command exits with status 1 after 10 s: "1 groups differ or could not be compared", because a node has timed out.
- **Cause:** A replica that closes drops the callbacks of its pending work, so a call in progress gets no answer. Its timeout uses up the verifier's `kRetryTimeout`.
- **Fix:** `ServedCalls` fails every unanswered call when a replica closes, for a move or any other reason. The verifier then retries.
- **Test:** `Volumes.MoveLeavesNoCallOfAVerificationUnanswered`.
