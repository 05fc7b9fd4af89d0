# The long checks of release 1.6.0

[promises-1.6](promises-1.6.md), [crossings-1.6](crossings-1.6.md) and [power-cuts](power-cuts.md) have the other checks.
The release differs from `44d6985c` by the fix of bug 5997 and the second change of bug 4996, and from `9dc5f210` also by the fixes of 1990, 1991 and 4996.

| Check | Commit | Result |
|---|---|---|
| Simulator, seeds 5,000,000 to 5,199,999 | `44d6985c` | **22 failed**; see below |
| Mutations | `44d6985c` | 93 of 93 caught |
| The check of the promises, two more runs with faults during the changes | `44d6985c` | Passed, with the workaround of bug 4990 |
| An hour's soak | `9dc5f210` and 1.5.0 | No violation; **the memory check failed** |
| `kafka_request_fuzzer`, 850,000 inputs | `1a5571ee` | No failure |

The fuzzer had run at format 1 only, where a node refuses the requests of transactions. It now mostly uses the newest format, and also sends well-formed transactions.

## Seeds

| Seeds | Cause | State |
|---|---|---|
| 17 | [A progress check of a compacted topic](../bugs/bug-5992-slow-compaction-in-simulation.md). Eight only need more time, and two are an error of the checker. Four are partly traced, and three not at all. | Open |
| 3 | [A use after free at the exit](../bugs/bug-5997-stop-before-first-metadata.md) | Fixed |
| 1 | [A request that a shard retries without end](../bugs/bug-4997-local-request-above-own-format.md) | Open |
| 1 | The checker did not know that a partner covers a vote. It now requires the omitted entry on the partner's disk. | Corrected |

Raising the timeout of the compaction check was tried (`5ba4f596`) and reverted, because it made the check weaker.

## Soak

Seed 16 ran 188 rounds on a busy machine: 556 faults of processes and disks, 194 of the network, 61 damaged disks, 26 restores, 19 finalizes, 17 reverts with a rollback to 1.5.0,
and 32 fleet rolls. Clients had 2.7 million records acknowledged, and committed 17,949 transactions.

| Median in each quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Resident memory, MiB | 36.2 | 41.6 | 45.5 | 45.6 |
| Descriptors | 116 | 116 | 107 | 106 |
| Disk use without the topics that keep every record, MiB | 254 | 260 | 259 | 257 |

Memory grew by 4.0 MiB from the second quarter to the last, and the check allows 3. It was level in the second half. The growth was not profiled.
