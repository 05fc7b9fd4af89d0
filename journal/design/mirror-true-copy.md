# What makes a mirror's copy true

Three rounds of tests had found losses behind exit status 0 (most recently bugs 1211, 1224 to 1226 and 2211). Each assumed that a log only grows, and that its last record identifies it.
The manual now defines [a finished copy](../../docs/operating/mirror.md#a-finished-copy). Options without numbers were judged by reasoning.

## When a run is finished

| Option | Outcome |
|---|---|
| Read until librdkafka reports the end | Rejected: it reports that only after an empty fetch, which a busy topic never gives. |
| Repeat until a round has no gap | Rejected by itself: markers are gaps too, so a busy transactional table never ends. |
| The same, and read a later round's batch headers to tell markers from compaction (chosen) | Beside three transactional producers and constant compaction, 8 runs from vrlog took 0.7 to 2.1 s, and 5 from Kafka 4.4.0 took 2.3 to 5.5 s. Each had all 300 keys. |

## Identity

| Option | Outcome |
|---|---|
| The epoch in the stored progress | Rejected: the progress trails the appends. A mirror that is killed after a change of leader would find the old epoch ending below its copy, and report a truncation. |
| A new session at each change of epoch | Rejected: a roll of the source would restart every copier for each leader. |
| A group of its own, which the copier writes before it appends beyond the stored epoch (chosen) | It also holds a divergence, which the periodic progress of a second mirror would overwrite. |
| A truncated epoch is final | Rejected: a restored source that is refilled from its copy has the same records under new epochs. |

A matching epoch was first taken for a proof, but a restored source reuses epochs ([bug 1231](../bugs/bug-1231-mirror-trusts-reused-epoch.md)). It now only explains a record that compaction removes during a session.

An answer with another epoch than the requested one proves nothing. Logs omit epochs without records, a Kafka replica that copied a compacted log omits more, and an undelete raises them.
Those cases, sources without epochs and the progress of 1.6.0 fall back to the last record and the gap behind it, and then to a comparison of the whole partition.

## Missed tombstones

Failing whenever two runs are more than `delete.retention.ms` apart would fail every weekly backup of a table, also one without deletions. The time therefore only decides when to compare.
The comparison follows the copying, because an old tombstone could expire between an earlier comparison and its copy. It is repeated until two passes agree, for the same reason.
Writing the missed tombstone into the target is impossible once its offset is a gap there.

## Settings

The source is the authority, so the order is: fetch, read its settings, alter the target, append. Any change ends the session, which keeps the target's settings constant beside a copier.
Otherwise a change and its undo could leave the target with the first while the copier sees no difference. Copiers compare only explicit values, because brokers can have different defaults.

A vrlog source asks its control group for each DescribeConfigs, so the requests are paced. With one node on each side, a loaded machine, 1.6.0 as both clusters and three alternating runs:

| Topic | Mirror | 1,000,000 records of 200 bytes | Median lag at 100 records/s |
|---|---|---|---|
| Plain | 1.6.0 | 1.10, 1.56, 1.76 s | 4, 4, 3 ms |
| Plain | This one | 1.27, 1.68, 1.61 s | 4, 5, 4 ms |
| Compacted | 1.6.0 | 1.05, 1.43, 1.39 s | 4, 4, 3 ms |
| Compacted | Requests 5 ms apart (chosen) | 1.28, 1.23, 1.29 s | 5, 6, 5 ms |
| Compacted | 20 ms apart, in an earlier series | 1.66, 1.72, 1.54 s | 32, 33, 32 ms |

## Checks

`test_mirror_random_source.py` changes a model source between runs: updates, deletions, aborts, compaction, policies and truncations. It passed 40 seeds, and CI runs four. Its mock has no epochs,
so those have tests of their own. Once, against three brokers of Kafka 4.4.0 and against three vrlog nodes, brokers and mirrors were killed under load; the final copies were equal, and no run reported a divergence.
