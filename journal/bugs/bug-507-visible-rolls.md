# Bug 507: a roll on overloaded machines is visible to clients

- **Found by** the fleet runs of [large-clusters](../design/large-clusters.md).
- **Symptom:** 117 retries and a stall of 1.5 s on 60 noisy servers; 31 retries and 4.3 s in a rollback of 280 overloaded nodes. No history had a violation.
- **Evidence:** On [426 noisy machines](../measurements/where-the-time-goes.md), librdkafka had 736 retries and a stall of 1.2 s without any roll, and 1.2 to 1.9 s in the rolls, whose p99.9 was at most 1.6 times the steady one.
  The defects that this run found are listed there. On [one machine with idle cores](../design/restart-waves.md), no roll of 426 nodes stalled an append for more than 68 ms.
- **Why it is not a known issue:** No run shows a defect of the roll: those machines stall as long without one, and the stall does not occur with idle cores. Its row repeated the
  [limit](../../docs/guarantees.md#limits) for machines without spare CPU time. A takeover runs two processes on one machine, and meanwhile each group of three waits for the slower of its other members. If those get no CPU time, no order or pace
  of the permits hides it. The two original runs were not traced, so this is an argument, and not their proven cause.
- **Tests:** `PermitWindowTest.*` and `LargeCluster.FlappingNodesSlowTheRollAndCauseNoBroadcastStorm` check that a roll slows down.
