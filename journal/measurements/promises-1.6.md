# The promises of 1.6.0, checked independently

A model that wrote none of the code recorded stock clients under faults, and checked the histories with its own checker. Neither uses
`tests/harness`, and neither is in the repository. **No run lost, changed or wrongly exposed a record. Four bugs stop clients, and stay open.**

## Method

Each run has three or five nodes with one or two shards, on one overloaded machine, and takes about five minutes.

| Step | Content |
|---|---|
| 1 | Under load: a roll from 1.5.0, a finalize, `upgrade start`, a revert and a rollback. Six runs allow no error, duplicate or rebalance here. Three add faults instead. |
| 2 | Faults on mixed releases in those six runs; then a second roll and finalize. |
| 3 | At format 8: another `upgrade start`, faults, and a SIGKILL and a SIGTERM of all nodes. Transactional clients are killed, or paused beside their replacements. |
| 4 | A refused rollback, boot of 1.5.0 and revert; a purge of the new topics; a revert and a rollback. 1.5.0 then serves the final read. |

- **Faults:** SIGKILL, SIGTERM, SIGSTOP, isolation from the peers, isolation from the clients too, one-way loss and one failed link, on a minority. A kill, pause or isolation of all nodes but one. Each lasts 0.3 to 7 s.
- **Clients:** librdkafka 2.0.2 and 2.16.0, Java 4.4.0 and kafka-python 2.0.2, as producers with and without idempotence and as consumer groups. Settings are the defaults, except for client IDs, codecs, sizes, isolation, `auto.offset.reset` and the processors' session timeout.
- **Format 8:** Banks keep their balances in a compacted topic. Processors write a debit and a credit for each order, and commit its offset. A quarter of the records of another compacted topic are tombstones. Batches have up to 9 MiB.
- **The checker** named each of 23 errors that were planted in a passing history.

## Runs

| Commit | Runs | Result |
|---|---|---|
| `1a5571ee` | 6 | Five passed, one of them after a correction of the checker. One found bug 4990. Two lacked 1.5.0, and three librdkafka 2.16. |
| `27e0c3fb` | 2 | One found 4990 again, and one 4991. |
| `9dc5f210` | 6 | Passed, with the workaround of 4990. |
| `9d9e60d6` | 3 | Passed, with the workaround of 4990. One producer was fenced without a successor, which the checker allows and 5974 explains. |

The counts below are those of the last nine runs: 270 faults of nodes, 298 of clients, 909,524 acknowledged records and 4,268,936 reads.

## Promises that were checked

| Promise | Check | Count |
|---|---|---|
| **1.** An acknowledged append keeps its offset and bytes | Every acknowledgement and read agrees with the final read, in key, value, headers and timestamp. | 370 records above 1 MiB among them |
| **1.** It is on a majority, with identical bytes | Nothing is acknowledged without a majority, and everything survives a kill of all nodes. `cluster verify` passes. Disks were not inspected. | 82 losses of the majority; 18 verifications |
| **2.** Offsets increase without gaps, and are committed | Each assignment and scan is consecutive, and each group reads every record. | 425 assignments, 493 scans |
| **3.** No older view after a restart | The view in `node status` of a primary or backup never decreases. Peer messages were not inspected. | 482,502 samples |
| **4.** A node refuses what it cannot read | `node upgrade` refuses 1.5.0 at format 8. Its boot exits with 78, and changes no file. | 9 |
| **5.** Writes stall or fail, but are not lost or reordered | A record follows all that were acknowledged or read before it was sent. No refused record of kafka-python is stored. | All records |
| An idempotent producer gets no duplicate and no fatal error | It also had no failed or reordered record. | All of their records |
| vrlog repeats no batch, and lets none overtake | kafka-python, which does not retry, has no duplicate or inversion. | 11,580 of its sends failed |
| ListOffsets is current; a lookup by time is exact | Compared with earlier acknowledgements and the final read | 4,324; 4,141 |
| A committed offset is never lost | Each OffsetFetch returns at least the last confirmed commit. | 5,526 commits |
| A roll, finalize, revert or rollback causes no client error or rebalance, and the older release serves every record | Steps 1 and 4 | 30 changes without faults, 15 with |
| A majority serves | Appends are acknowledged in each fault of a minority that lasts 7 s. **Bug 4992 breaks it.** | 28 |
| Compaction changes no record, and a reader skips only removed ones | A skipped record has a later one of its key, or is a tombstone older than `delete.retention.ms`. | 2,128,734 and 17,727 skips |
| A last value is never lost, and a deleted key never returns | The same, in repeated scans | |
| A transaction's records and offsets are atomic | Each has its reported result in every partition. Each order is processed once, and the balances have their sum. | 11,879 committed, 2,151 aborted, 107 abandoned, 52 unknown; 61,803 orders |
| `read_committed` shows no open or aborted transaction | No record is read before its commit was requested. | All such reads |
| Every transaction ends, and a replaced producer is fenced | The final readers reach the end. **Bugs 4990 and 5974 stop a producer.** | |
| A revert is refused beside compacted or transactional records | Step 4 | 9 |

Producers that retry without idempotence stored 410 duplicates and 823 records out of order, none of them in a step 1 without faults. The [limits](../../docs/guarantees.md#limits) allow that.

## Promises that were not checked

| Subject | What the manual promises there |
|---|---|
| Disks | Torn writes, damage and its repair, I/O errors, full, slow or several disks, and power loss except as below |
| Old disks | Reboots beside an absent member, restores, clones, `attest-disk`, forks and salvage |
| Storage | Retention, DeleteRecords, undoing changes, boot time, and wrong clocks |
| Control plane | Placement, decommission, drains, restored control groups, permits beyond their effect on clients, and failed or divergent builds |
| Kafka | Admin requests, abandoned requests, leader epochs, static members, recreated topics, input limits, quotas, KafkaJS and sarama |
| Operations | Security, the mirror, slow nodes, shortages of resources, alerts, packages and containers |
| Scale | The brief's 600 nodes, its rates and 30 days of data, and its rack power loss |

## Earlier fixes

| Fix | Attempt | Result |
|---|---|---|
| 458 | Links to the control primary fail for 35 s or more, both ways or one way, on three and five nodes | With one link, no acknowledged append waited over 9.1 s, and the primaries returned. Two links caused bug 4992. |
| 4451 | kcat starts on an isolated leader, on three and five nodes | With one isolated node, every read ended. Two of five caused bug 4992. |
| 4941 | A revert during an automatic rebalance at 32 KiB/s: also paused, with a control failover, and with the learner down | It took 7 to 17 s, and the rollback succeeded. |
| 4954 | 80 partitions with large batches, 256 descriptors, kills and idle connections, on `1a5571ee` | At most 8 batch files were open, and no append failed. Batch files have since been removed. |
| Directory sync of compaction | 32 shutdowns of every node's ext4 without a journal flush, just after a new partition's first range file | Nothing was lost. This is weak evidence, because ext4 commits earlier directory changes with any sync. |

## Finds

Each has a row in the [known issues](../../docs/known-issues.md) and an expected failure.

| Bug | Symptom |
|---|---|
| [4992](../bugs/bug-4992-majority-without-control-group.md) | Clients are sent away from a serving majority that the control primary cannot reach. 1.5.0 has it too. |
| [4990](../bugs/bug-4990-offsets-after-coordinator-exit.md) | After a crash, librdkafka 2.16 blocks in `send_offsets_to_transaction`. |
| [4991](../bugs/bug-4991-join-after-lost-metadata-request.md) | A librdkafka 2.16 consumer that starts during a node's exit joins after five minutes. |
| 5974, a wider trigger | A producer that starts while a node is cut off is fenced by its own first InitProducerId. |

The manual lacked the request versions of transactions, promised more than these bugs allow, and implied results for librdkafka's tests of transactions and compaction. Those sentences are corrected.
