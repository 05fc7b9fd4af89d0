# Bug 2217: `/health/ready` stays 200 without a control quorum

- **Found by** an independent test.
- **Symptom:** 30 s after a member's death, the remaining backup answered 200. Stopping it ended the partition's appends.
- **Cause:** the probe trusted the node's leader table, which is frozen without a session.
- **Fix:** the probe asks the control primary, which applies the [one rule](../design/restart-safety.md) of all gates. Without an answer it says no.
- **Test:** `Readiness.NeedsAControlQuorum` and `Readiness.IgnoresTableThatMissedAFailure`.
- **Cost:** no node is ready during a control failover or outage. A probe and `node.status` take one round trip, and at most half of `session_timeout`.
