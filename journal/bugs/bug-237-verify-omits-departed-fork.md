# Bug 237: `cluster verify` omitted a stopped replica that had left its group

**Found by** an independent test. After `partition move` replaced a replica that had stopped at a fork, `cluster verify` said
"All replicas are identical", while `cluster status` still named the fork.

**Cause.** The verifier asked only the members of each assignment.

**Fix.** It also reads the control primary's first 1,000 unhealthy groups, and reports each one with a fork.

**Test.** `tests/process/restore/test_verify_omits_departed_fork.py`.

**Cost.** One `cluster.status` call. Without a control primary, such a replica is still unknown to it.
