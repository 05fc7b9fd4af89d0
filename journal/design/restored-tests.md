# Tests that had been weakened

A reading of the commit history found seven changes that made tests weaker (bugs 601 to 607).

| Bug | Weakness | Now | Evidence |
|---|---|---|---|
| 601 | A sync of either directory made a simulated rename durable | Only a sync of the target does. The rename stays atomic. | `PowerLoss.RenameBetweenDirectoriesNeedsASyncOfTheTarget`; 4,000 seeds pass |
| 602 | The simulated operator attested a node if any of its groups had lost a peer | It attests only if no more groups wait than have lost that peer | No seed of 14,000 failed because of it |
| 603 | The mutation `skip_checkpoint_log_sync` was deleted | Restored | Seed 4 catches it |
| 604 | No exhaustive crash run had to reach the checkpoint log; seed 4 did not reach `segment.runs_restored` | `simulation_crash_everywhere` requires both probes again | 3,666 crash points pass, in 16 s with 6 jobs |
| 605 | Five mutations were too rare for CI's sample | Each names a unit test, so the sample includes them | Each of those tests fails with its mutation |
| 606 | A replica that stayed suspended after a view change had no script | `LifecycleScenario.RestoredReplicaResumes*` | It fails with the new mutation `stay_suspended_after_view_change`, with which the other tests of `control_test` pass |
| 607 | The size bound at format 6 rose from 1.0 to 1.15 | Not restored | The ratio is 1.12, because nearly random values are stored plain on purpose |

## What did not work

- **A rename that needs a sync of both directories** failed 10 of 275 seeds and `Resharding.SurvivesACrashAtEveryWrite`.
  `replace_shards` syncs only the targets, so a change of the shard count relies on the file system to commit a rename as a whole.
- **`delete_pending_member` had become harmless.** Neither 45 s of seeds nor `control_test` caught it. The patch left the call of
  `may_discard_log`, which also holds the deletion back. It now removes every condition but the delay.
- **No direct test of `select_logs` noticed that it ignored `log_view`.** `LogSelection.LogOfALaterViewOutranksALongerOne` is new.

## What remains

The operator compares counts, because a node's statistics name no groups. A group that has lost its peer and does not wait can
still excuse another that waits without a reason.

## The test of what a boot reads

`test_boot_reads_no_retained_data_and_survives_interruptions` counted every byte that the process read. After many test runs on one machine it failed,
with 1.4.0 too (10 of 12 runs): a boot reads the witnesses that other nodes have left, which came to 16 MiB. The test now traces the reads and omits
those files. Its limit is unchanged.
