# Scripts instead of regression seeds

## Problem

CI replayed every seed that had ever failed, but a seed takes another path after any change of the code, so
those runs were ordinary random seeds (defect G3). Recording and replaying a seed's faults would have the same flaw, since
their effect depends on timing. The list is deleted, and each product defect on it is mapped to a script.

| Defect | Test |
|---|---|
| A state transfer filled the WAL | `LifecycleScenario.StateTransferOutlastsSeveralLapsOfTheWal` (new) |
| An unusable replica never became a learner | `LifecycleScenario.ReplicaThatLostItsCheckpoint*` (new) |
| A learner was deleted while it became a member | `LifecycleScenario.LearnerOutlivesARetargetedMove*` (new) |
| A rollback raced with finalize | `LifecycleScenario.RollbackThatRacesWithFinalize*` (new) |
| A rolled-back disk founded a replica again | `FounderScenario.DiskFromBeforeTheTopicFormsNoMajority` (new) |
| A late founder was no member, or counted as restored | `FounderScenario.NodeThatMissedTheFirstEpoch*` (new), `Reconfiguration.LateFounder*` |
| A full WAL waited for a checkpoint's record | `ShardStoreTest.FullRingDoesNotDeadlockOn*` (one is new) |
| Interrupted growth of the record table; a staged slot's version | `ShardStoreTest.FullDiskBootsAfterAnInterruptedTableGrowth`, `RecordTable.ConvertsASlotThatIsAlreadyStaged` |
| A member's node was retired | `UnreportedMember.*` |
| An old disk led an ended epoch | `ForgottenEpoch.*`, `StaleMessages.BootedReplicaDoesNotLeadTheFirstViewOfTheNextEpoch` |
| Endless repair before an unreadable sector | `Damage.RepairsEachUnreadableSectorOfCompactSegment` |
| A repeated producer ID | `AgentFiles.ProducerIdsAreUniqueAfterARollbackWithNoControlGroup` |
| A replica stayed suspended after a view change | `LifecycleScenario.RestoredReplicaResumes*` (new) |
| A misleading wait reason | No script |

Each new test was seen to fail without its fix. The first version of the state transfer script did not: a backup stores
entries during a transfer only if another peer still has the missing ones.
