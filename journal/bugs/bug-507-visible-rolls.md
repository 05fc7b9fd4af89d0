# Bug 507: a roll on overloaded machines is visible to clients (open)

- **Found by** the fleet runs of [large-clusters](../design/large-clusters.md).
- **Symptom:** 117 retries and a stall of 1.5 s on 60 noisy servers; 31 retries and 4.3 s in a rollback of 280 overloaded nodes. No history had a violation.
- **Cause:** Not traced.
- **Fix:** None was attempted.
- **Test:** None. It needs machines that are overloaded.
