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
