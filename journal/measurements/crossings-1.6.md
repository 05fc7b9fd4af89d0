# Crossings of the features of 1.6.0

Each feature against each other one, and against five events. All runs were on one overloaded machine, with ext4 on loop devices.

| Word in the tables | Meaning |
|---|---|
| A test's name | It runs in CI. |
| Simulator | Its seeds combine the two at random. How often they do was not counted. |
| Soak | [The soak](../../docs/internals/fault-tests.md#the-soak) combines them at random on real processes. Its disks are full for only seconds, and the audit visits its few idle replicas every 2 s. |
| Run N | A scripted [run](#runs) on real processes, which is not in the repository |

## Feature against feature

| Pair | Covered by |
|---|---|
| Compaction, transactions | `CompactedTransaction.*`, `ReplicatedTransaction.MemberThatMissedARemovedMarkerServesTheSameDecision`, soak |
| Compaction, idle groups | `CompactionTest.KeepsTheLastRecordOfEachKeyOfAnIdleLog`; the soak waits for a pass after its last write |
| Compaction, one flush | `CompactionOfCarriedRecords.FirstRangeFileSurvivesAPowerLoss`, simulator, soak |
| Compaction, reboot rules | Runs 1 and 2; no test |
| Compaction, balancing | `Compaction.MovesWhileTheDonorCompacts` for a move, run 8 |
| Compaction, fleet roll | Soak, run 3 |
| Transactions, idle groups | Simulator; the soak's abandoned transactions time out, usually in busy partitions |
| Transactions, one flush | Simulator, soak |
| Transactions, reboot rules | Runs 1 and 2; no test |
| Transactions, balancing | `ReplicatedTransaction.NewMemberEndsATransactionThatWasOpenDuringItsTransfer` for a move, run 8 |
| Transactions, fleet roll | Soak, run 3 |
| Idle groups, one flush | Simulator, soak |
| Idle groups, reboot rules | Runs 1 and 2, with 300 idle partitions; no test |
| Idle groups, balancing | Soak |
| Idle groups, fleet roll | Soak, run 3 |
| One flush, reboot rules | Runs 1, 2 and 6; no test aims at it |
| One flush, balancing | Simulator, soak, run 8 |
| One flush, fleet roll | Soak, run 3 |
| Reboot rules, balancing | `NewNode.WaitsWhileANodeIsDown`, run 8 with a saved witness. Nothing covers a pairing during an automatic move. |
| Reboot rules, fleet roll | Runs 3 and 6; no test |
| Balancing, fleet roll | `NewNode.WaitsDuringARoll`, `NewNode.StartsNoFurtherMoveOnceARollBegins`, run 3 |

## Feature against event

| Feature | Takeover | Revert | Full disk | Damage | Old disk |
|---|---|---|---|---|---|
| Compaction | Simulator, soak | `Compaction.BlocksARevertAndNamesTheRemedy`, soak, run 5 | `test_compaction_frees_a_disk_that_its_topic_has_filled`, soak, run 9 | `Compaction.RepairsADifferentFileOnEachMember`, soak | Simulator, soak, run 5 |
| Transactions | `test_transfers_balance`, soak | `test_transactional_records_block_a_revert`, soak, run 5 | `Transactions.TransactionEndsOnAFullDiskAndBehindTheLogStart`, soak, run 9 | Simulator, soak, run 3: **bug 4995** | Simulator, soak, run 5 |
| Idle groups | Simulator, soak | Simulator, soak, run 4 | Soak, run 9 | `IdlePrimary.SendsHeartbeatsToUnusableCopy`, soak, run 1 | Simulator, soak |
| One flush | Simulator, soak, run 7 | `test_previous_release_takes_no_copied_write_for_a_torn_one`, soak, run 7 | `WalCopyTest.BootWithoutSpaceForCopiesUsesEndBlocks`, run 7 | `WalCopy.DamageAfterAPowerLossIsNeverSilent`, `test_copies_restore_the_writes`, run 7 | `WalCopyTest.CopiesRevealARingThatWasRolledBack`, soak |
| Reboot rules | Run 2 changes the build during a reboot. Nothing covers a takeover of a paired member, which gets no permit. | `Pairing.EndsBeforeARevert`, `RebootAfterLongAbsence.AllowsARevertAndAReplacement`, run 6 | Runs 1 and 2; no test | `Pairing.WipedPartnerReleasesThePromise`, runs 1 and 6 | `Pairing.OldDiskFromDuringThePairingLosesNothing`, `SavedWitness.ProvesOnlyOneBoot`, run 6 |
| Balancing | Soak, run 8 | `test_revert_ends_an_automatic_rebalance`, soak | `AutomaticBalancing.RescuesAFullClusterOnceNodesAreAdded`, run 8 | `NewNode.WaitsDuringARefill`, soak, run 8 | Soak, run 8 |
| Fleet roll | `test_roll_under_load_and_its_roll_back`, soak | `test_roll_survives_a_control_failover_and_takes_up_a_returning_node`, run 4 | Soak, run 3 | Run 3; no test | Run 3; no test |

## Runs

The 43 cases ran on `1a5571ee`, where all passed, and on `9dc5f210`, where one failed by bug 4995. Runs 1 to 3, 5, 8 and 9 have the soak's transactional
producers and readers, and runs 6 and 7 the [workload](../../docs/internals/fault-tests.md) of the fault tests. The cases end with `cluster verify`.

| Run | Cases | What happens |
|---|---|---|
| 1 | 4 | A member of three is down for 75 s, and each of the others then loses power: alone, with full disks during the pairing, after damage to segments and range files, and after a restart of both. |
| 2 | 3 | A member reboots with a saved witness while another fails: alone, into another build, and with a disk that was full at the shutdown. |
| 3 | 9 | `upgrade start` and its roll-back, with a power loss of all nodes, one or all disks full, a wiped, restored or cleanly rebooted canary, a restored or damaged control primary, and an automatic rebalance. |
| 4 | 2 | A revert is refused during a soaking or paused roll. After an abort it succeeds, the nodes roll to 1.5.0 and back, and a finalize does not resume that roll. |
| 5 | 5 | Deleted topics with transactional records block a revert, and are restored intact. Emptied ones are reverted after a `record_deletion_delay` of 10 s, and served by 1.5.0: alone, beside a down node, on full disks, and with a restore from before the deletion. |
| 6 | 6 | A saved witness meets 1.5.0, a revert and damage. Paired members meet a revert and 1.5.0, a restore, and `upgrade start`. |
| 7 | 4 | At format 7, all nodes lose power six times, and alternate between 1.6.0 and 1.5.0: alone, on full disks, with a damaged end file, and directly after a takeover. |
| 8 | 7 | A slow automatic rebalance of compacted and transactional topics meets a roll, a power loss of all nodes, a full or wiped target, and a damaged, restored or cleanly rebooted member. |
| 9 | 3 | One, two or all three disks are full for 40 s, with a power loss of all nodes in between. |

## Finds

| Find | State |
|---|---|
| [Bug 4995](../bugs/bug-4995-api-versions-without-metadata.md): a wiped node advertises no transaction requests, and keeps such a connection. | Open, with an expected failure |
| After `partition delete-records`, a revert is refused for `record_deletion_delay`, and the message still asks for the deletion of the transactional records. | The manual now names the delay. The message is unchanged. |
