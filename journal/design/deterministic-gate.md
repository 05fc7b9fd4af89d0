# A gate that passes whenever the code is right

Three of five CI runs had failed, each on another test. With about 1,270 process tests, that is a rate near 1 in 1,400 for each, which
repeating a new test cannot find. Five earlier commits had each added one wait for one kind of background work. 42 expected failures
passed whether or not their bug showed.

## A node states that it is idle

| Option | Result |
|---|---|
| One more wait for each kind of work | The earlier practice. It needed `storage dump` of a running node, and one wait gave up after 15 s. |
| An operation that blocks until the node is idle | Rejected by reasoning. A cluster is idle only if all nodes are at one metadata version, so the caller polls anyway. Release 1.5.0 would pass the unknown name to the control group. |
| `pending_work` in `node.status` | Chosen. A timeout names the work that did not end, and an older node just lacks the field. |

Wrong guesses:

- A planned handover first counted without a limit. A test with `primary_return_delay = "1h"` then timed out in its fixture.
- `Idle.*` first saw checkpoints after the statement. The 256 KiB WAL of the scenarios wraps within seconds on an idle cluster, whose
  control group keeps committing entries. Those are periodic work, and the test now has a 4 MiB WAL.
- Most of the 98 sleeps do not wait for background work. They give a fault its duration, or check that something does not happen.

Digests do not count, so an idle node can still append one entry to its WAL.

## Expected failures

`expect_known_bug` has the rules of the pytest marker. Bugs 114, 115, 116, 119, 120, 121, 214, 227, 262, 410, 413, 417, 439, 440, 455, 458 and
489 are now scenarios.

- 262 and 417 are about librdkafka. Their scenarios script what that client does, as their journal files describe it, so they notice a
  change of the server but not one of the client. `test_librdkafka_beside_paused_leader.py` therefore has both with librdkafka 2.16. Its former tests were races,
  because the client connects to random brokers. Packet filters now decide its connections, and withhold the acknowledgement of a stored batch.
- 455 did not show at first. The links healed 5 s before the restart, and view changes truncated the uncommitted entries.
- 115 did not show at first. A handover had stored a commit point behind the fork, so the replica stopped there and kept its records.
- 458 stopped showing when a change of primary began to count as `degraded`, and its test failed at once. It now expects the remaining symptom, `unknown`.
- 419 needs a blocking boot, and stays a process test. A preloaded library blocks every sync but the probe's, which replaces a delay of 2 s.

## The fork test

`test_operator_keeps_both_histories[pause]` failed in about one of ten runs of the suite. The resumed node remembers the WAL position of the
restored one, which therefore restarts, 35 ms after the resumption in the run that was traced. It then starts a view only with every member. The
test killed the resumed node as soon as the fork was reported, which could precede that view. The product was right. The test now waits for the view.

## Ports

Each scenario failed with the listed change of the source, and passed without it. All changes were in one temporary build, each behind an
environment variable.

| Scenario | Bug | Fix taken out | Process test |
|---|---|---|---|
| `CutOffMembers.OutdatedRetentionDeletesNothing` | | `partition.cpp` ignores `has_current_settings` | Deleted |
| `CutOffMembers.OneSealedBackupSealsTheOthers` | | A heartbeat's `is_sealed` is ignored | Deleted |
| `InSyncReplicas.OmitWipedMemberWithoutControlQuorum` | 223 | `list_in_sync_nodes` lists all members of a group without a leader | Deleted |
| `RecoveredMetadata.ShorterRetentionCanBeUndone` | 131 | `topic_merge.cpp` does not extend the retention delay | Deleted |
| `DeposedPrimary.ReportsNoStaleOffsets` | 208 | `min_size == 0` causes no confirmation of leadership | Kept |
| `DeposedPrimary.GivesWaitingFetchNoDeletedRecord` | 208 | `announces_records` causes none | Deleted |
| `DeposedPrimary.RepeatsNoDeletionAfterItsRecordsWereRestored`, `.DoesNotAnswerNotFoundAfterItsUndeleteCommits` | 144, 225 | Both requests use `submit_request`, and `DeleteHandler::stop_leading` calls proposed commands not executed. The second change alone is not noticed. | Deleted |
| `PausedPrimary.LatePartitionHasOffsetsOrError` | 209 | `abandon_queries` responds at once | Deleted |
| `PausedControlBackups.ChangeThatAwaitsThemHasUnknownOutcome` | 101 | `finish_call` ignores `has_unknown_outcome` | Deleted |
| `AbandonedRequest.*`, six cases | | `Call::is_client_connected` ignores a closed peer. Ignoring `would_undo_change` fails one case, and leaving the high watermark to the primary fails two. | One of six kept |
| `DelayedFirstCommit.KeepsLaterHigherOffset`, `.KeepsLaterLowerOffset` | 108 | `has_unproven_order` is ignored | One of two kept |
| `SupersededMove.LearnersKeepReplicasWhileItsEntryCanCommit` | 424 | `awaited_commit` and `has_pending_reconfiguration` are ignored | Deleted |
| `RebalanceToLostNode.EndsAfterRereplicationDelay` | 451 | A down node does not count as retired | Deleted |
| `FailedBackupLink.ListingOfGroupsIsCompleteOrFails` | 153 | A partition without a listing node causes no error | Deleted |
| `DamagedPreferredPrimary.LeadsOnlyAfterItsRepair` | 487 | `avoids_leading` stays false | Deleted |
| `MoveToDrainedNodes.GivesThemNoMajority` | 212 | `find_move_blocker` finds nothing | Deleted |
| `RestoreBeforeMove.*`, eight cases | 437 | `replace_lost_member` is never called | One of eight kept |
| `FormerMembers.*`, two cases | 437 | `commit_former_log` is never called | Deleted |

The port of 437 found [bug 4801](../bugs/bug-4801-learner-discards-confirmation.md).

Two ports were not seen to fail, so their process tests stay: `CutOffMembers.ReturningPrimaryAcknowledgesNothingThroughSealedSurvivor`, with
the seal ignored in heartbeats and in `send_prepare_ok`, and `DelayedFirstCommit.KeepsLaterLowerOffsetAfterLongPause`.

The first port of 424 passed without the fix. It restarted the slow member instead of pausing it, so the primary did not count it as acknowledging.

## Order of the process tests

pytest-xdist 3.1 sends each worker a consecutive quarter of its share. A plain sort would give all long tests to the first worker, so
`harness/scheduling.py` limits each worker to two pending tests. The list of long tests comes from one run on a loaded machine. Its effect on the
suite's duration was not measured.
