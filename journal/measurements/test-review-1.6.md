# Review of the tests that 1.6.0 changed

No test may get weaker. A model that wrote none of the changes read every test and harness file that was changed or deleted since `bfa608dd`.
A verdict rests on reading unless it names a run. The runs were on a loaded machine.

| Change | Verdict | Evidence |
|---|---|---|
| Former races that are now plain tests: 148, 160, 168, 174, 256, 263, 463, 479, 485, 523, 532, 535, 4002, 4004 | Stricter | All 18 cases failed on the binary of 1.5.0 with their bug's symptom, one run each. That includes 263, 479 and 4004, whose timeout rose from 3 s to 60 s. |
| The mirror's quota test (4002) | Stricter | It has 12,000 records instead of 32,000, but requires all of them instead of one. |
| Former races that are now strict expected failures, on processes or as scenarios | Stricter | The symptoms are the same, except that 458 now expects its remaining one. |
| 110, 4005 and one case of 230 | Replaced with reason | Their trigger needs a release before 1.5.0. They now pass beside 1.5.0, and show no fix. |
| 243 and 525 | As strict | Scenarios have the new behavior, and the remaining case of 243. |
| 262 and 417 | **Weaker in one respect** | A script replaces librdkafka, so they do not notice a change of the client. 262 itself sends the duplicate, and checks only that Metadata omits the broker. |
| Other ports to `tests/scenarios` | As strict | The steps and assertions match. [Their runs without the fix](../design/deterministic-gate.md#ports) were not repeated. Most run only at the newest format, as their originals did. |
| The brief delay with a lower offset in `test_delayed_first_commit.py` | **Weaker; restored** | It is the file's only case that needs the kernel's age of a connection. It passed 5 of 5 runs. |
| The segment size test, with 15,000 records instead of 3,000 | Same limit; **failed at random; repaired** | See below. |
| `failure_timeout` of 60 s in the test of 204, and of 10 s in that of 252 | Stricter | A detected pause can no longer cause the refusal that the order check must cause. |
| `StaleAppend` | Stricter | It did not check its first append. Without the new wait of 1.1 s, an append of the set-up loses its connection. A close now counts as a refusal, and the offsets still show that nothing was stored. |
| `MetadataFailover` | As strict | The rule now applies to fewer clients, and a new test covers the others. |
| `test_salvage_wal_hole.py` | As strict | It removes the second copy of the damaged record. The assertions are unchanged. |
| `--force` in `topic promote` and `node decommission` | As strict | Those commands have new guards. `test_promotion_with_lag.py` and `LastCopy` check the refusals. |
| `append_values` retries after a close | As strict | A refused connection, as after a crash, still fails the test. |
| The simulator accepts a late result of an admin call (539) | **Weaker; accepted** | It no longer fails if every call takes over 3 s. That was no stated limit, the answer was right, and the limit for progress is unchanged. |
| The simulated operator attests for a lost member that a pending move adds | **Weaker; accepted** | The wait is the second case of known issue 410, for which no test now fails. The member must really have lost its replica, so other waits still fail. |
| Mutation patches | As strict | The two of the replica lifecycle failed their scenarios, which passed without them. The coordinator's was only read. |
| Release tests that moved to 1.5.0 | As strict within the support window | Each old format is still run. No real earlier binary reads the result of a revert, so tests check the files or use 1.5.0. A refused 1.5.0 may leave two files, and this build none. |
| Deleted tests: `BesideOlderPeers`, transfers without lineage, the witness and overflow files after a rollback, promotion, `top` and retention under older releases | Allowed | Each needed a release before 1.5.0. `SupportWindow` checks that such a peer is refused. |
| The test of 532 has a new step | Narrower | The fix needs the control primary to have heard the defective build during the mismatch, as [its file](../bugs/bug-532-divergent-build-is-reinstalled.md) says. |
| The protocol change for [bug 4801](../bugs/bug-4801-learner-discards-confirmation.md) | No defect found | A replacement still needs a confirmation, no serving peer and every member at one commit point. Its result counts toward no majority. |
| New tests | No objection | The new scenarios use simulated time. The only sleep in a new process test is the delay of a mock. New unit tests were not all read. |

## The segment size test

It divides the size of all segment files by the number of records, and allows 1.15 times the value. The segments themselves had 112.9 to 113.9 bytes
for each record. Three to six saved pages add up to 4 KiB each.

| Appends awaited | Ratio on 1.5.0 | Ratio on 1.6.0 |
|---|---|---|
| 3,000 | 1.151 to 1.155, 3 of 3 failed | 1.157 to 1.162, 3 of 3 failed |
| 15,000 | 1.144 to 1.1503, 1 of 3 failed | 1.129 to 1.149, 3 runs |
| 30,000, which it now has | Not run | 1.132 to 1.145, 6 runs |

## Known issues and promises

| Rows that left the known issues | Verdict |
|---|---|
| 112, 114, 116, 118, 119, 120, 121, 214, 227, 262 | Not fixed. They are limits, and all but 118 keep an expected failure. Those of 121 and 214 follow from the design of an operation, not from the fault model. |
| The second cases of 114 and 115, the rest of 160, and 418 | Neither fixed nor among the limits. **Added there**, without a test. |
| 148, 171, 174 and 463 | Fixed only from format 8. The manual says so, and no test expects the failure at format 7. |
| 509 | Not fixed. It is listed among the differences from Kafka. |
| Bugs that a finalize ends | Listed in the upgrade guide. |
| The others | Fixed, each with a test. 539 changed only the simulator. |

One promise is narrower: a sealed partition now acknowledges the retry of a batch that every salvage has, which the fix of 259 needs.

## Changes since `4104775b`

Another model that wrote none of them read every changed test, harness file and CI file up to `c15701cc`. It ran no changed test. No test file was deleted, and no
invariant of the simulator was relaxed. All 98 mutation patches still apply. Files that are not named here only gained tests or moved code.

| Change | Verdict | Evidence |
|---|---|---|
| Expected failures that are now plain tests: 458, 4751, 4920, 4965, 5963, 5974 | Stricter | Each asserts the former symptom's absence. 458 allows 15 s for the handover first. 4920 keeps an expected failure below format 6. |
| `test_revert_race.py` | Replaced with reason | It no longer repeats until the race occurs. `LateRevertBlocker.*` has the race and the finalize of 4973, deterministically. |
| `test_handshake_memory.py` | **Weaker** | It sets `MALLOC_ARENA_MAX=1`, which no deployment does, after the default allocator once took 17 MiB of a budget of 16. That cause is a guess. The old form would fail at random. A second case with the default allocator and its own limit would restore most of it. |
| The rollback of a divergent build, in format 5 instead of 6 | **Narrower** | The old size check was wrong in format 6, but the repair is no longer tested there. To restore it, run both formats, and compare `stored_bytes` only in format 5. |
| CI: three fixed mutations, and fixed seeds for property tests and fuzzers | **Weaker over time** | One run has the same budget, but the other 95 mutations now run only in `make test-mutations`, and the property tests never get new inputs. |
| CI: stages beside each other, and more workers | As strict | Every stage still runs and sets the exit status. |
| The simulator uses batch files in 5 of 11 seeds | **Weaker in two respects** | Their `transfer_rate` is 16 times higher, after a seed ran out of time; each entry is about 14 times larger there. They also force the newest format, so 22% of the seeds draw their format instead of 40%, with the same seed count. Both were undone when [batch files were removed](../design/write-once.md#decision). |
| The simulator's new faults: automatic balancing, and damage in batch files | Stricter | The observer also checks entries that the WAL only refers to. `finalize_after_revert` remains, so the simulator would not notice a return of 4751. |
| `Permits.LimitTheRateOfUpgrades` is deleted | Replaced with reason | The rate no longer exists. `PermitWindowTest.*` checks exact counts and the exemption of a drain. |
| `GroupTimersTest` | **Slightly weaker** | Its four timers no longer cross the end of a batch. It needs more than the 16 steps of a simulated slice. |
| The clone of five, `UnreportedMember`, the damaged value, and the two tests that revert before their topic exists | As strict | Only their set-up changed. |
| Three mirror tests that now run in format 7, `test_lost_records_block_no_roll`, the retry in `initialize_producer`, and the dirty ratio | As strict | They follow changed behavior, which has its own assertions. |
| `Trim.WaitsForSpaceForTheCopy` expects a hole in format 7 | As strict | It checks the records, the freed space and that no copy remains. Formats 2 and 3 still check the wait. |
| Seeds split among tests in `crash_test.cpp` and `vsr_test` | Stricter | The seeds are the same, and the check of the probes runs again. |

| New limit | Verdict |
|---|---|
| 1913 | A real loss, with an expected failure. The argument holds for as long as a saved witness counts, so this loss is the price of that feature. |
| 243 | A wrong answer after `--force`, with an expected failure. The argument holds. |
| 5976 | It has an expected failure, and the argument holds. The fence that causes it is this implementation's choice. |
| An old retry of a wholly compacted batch | The argument holds. `Compaction.FindsTheOriginalOfAnOldRetryAmongItsRemainingRecords` asserts the retriable error. |
| The rest of 5974 | **Not a limit by the rule.** It has no test, and a fix exists that costs 500 ms at each start. It loses nothing. |
| 507 | **Not shown to be a limit.** No test shows the stall, and its cause was never traced. It loses nothing. |

## Changes since `1a5571ee`

A third model that wrote none of them read each changed or deleted test up to `9d9e60d6`, except those of the removed batch files. It did not read new
test files, nor the soak's new workloads. "Before the fix" is the build of `1a5571ee`. A verdict rests on reading unless it names a run.

| Change | Verdict | Evidence |
|---|---|---|
| 4981, `test_leader_epoch_after_cold_start.py` | **Narrower; partly restored** | The old test asked without a software name, and still fails, 3 of 3 runs: such a client gets the epoch 0, as the manual says. The bug was about Java 4, which the new test did not ask as. It now asks as 2.7 and as 4.4, and requires an error or a higher epoch. It passed 3 of 3 runs, and each half fails before the fix. Only `make test-kafka` runs the real client. |
| 4980, `test_pipelined_lookups_on_failed_link.py` | **Weaker; partly restored** | The old test still fails, 3 of 3 runs, with 5.8 s against 3 s. Its first lookup waits 4.2 s until the link's failure is noticed, and then for the timeout; each later one takes 100 ms. The new test let that first lookup end before it sent the others. A new case pipelines them behind it. It passed 3 of 3 runs, and takes 12.4 s against 6 s before the fix. Only the client's timeout bounds the first lookup. The checks of the errors, of six partitions and of the recovery are stricter. |
| 262 with librdkafka | Stricter in kind, **narrower in symptom** | It is a strict expected failure instead of a race, with the real client again. It shows the duplicate. The test at `f27beb82` showed the reordering, which this one does not provoke. |
| 417 with librdkafka | Stricter | The wait is the same 8 s, and the expected failure is strict. It runs 2.16 instead of Debian's release. |
| `test_golden_corpus.py` | As strict | 1.5.0 still runs at formats 1 to 7, and cannot run at 8. The directory of format 8 gains a compacted topic and three transactions. |
| `force` in the promotions of `change_outcome_test.cpp`, `mirror_target_test.cpp`, `test_topic_state.py` and `test_promotion_with_lag.py` | Replaced with reason | A promotion after a `demote` is now refused (1942). Two tests assert that, and the changelog has the upgrade step. |
| 4940 as a plain test | Stricter | The assertion and its 10 s are unchanged. |
| Waits for a state instead of sleeps, in four client tests | As strict or stricter | The assertions are unchanged. That of 203 now reads every response first. |
| `test_damaged_disks.py`, `test_mirror_copy.py`, `full_disk_test.cpp`, `late_revert_blocker_test.cpp` | As strict | Set-up moved or was reordered. The first also requires a single segment again. |
| `test_soak.py` | As strict | The old run remains with `has_features=False`. The bound on disk use omits the segments of the new topics. |
| The deleted WAL copy of 120,000 bytes, the simulator's 128 KiB copies, and the alignment of blocks | Allowed | Those features were removed. |
| The two changed mutation patches | As strict | They make the same defect in moved code. |

Against `f27beb82`:

| Change | Verdict | Evidence |
|---|---|---|
| 252: the delay of the close after a refusal | Stricter | `StoredBatchOfARefusedRequestIsAcknowledgedWellBeforeTheClose` counts the same 40 ms from the response instead of the request, at formats 7 and 8. A lone refused batch now gets only the close, whose delay `EachOldConnectionOfAPoolCostsOneAttempt` checks. |
| 252: the answer to a successor | **Slightly weaker** | `ClientThatSendsWithoutWaitingGetsItsErrorsBeforeTheClose` requires both errors and the stored records without a retry. It does not check the 40 ms in this case. `EXPECT_FALSE(connection.wait_until_closed(...))` before its last read would. No test checks the delay on real sockets. |
| 306: the certificate | Replaced with reason | The expected failure required that issuing a new key withdraws the old one. That still does not happen: it takes `cert revoke`, as the manual says. The new test checks an earlier certificate of the revoked key, and that the node still serves a new one, so a crash cannot pass as a refusal. |
| `tests/conftest.py` | Stricter | `is_race` is gone, so every known bug must show in every run. A skip still fails. The fixtures only moved, and now wait for an idle cluster. |
