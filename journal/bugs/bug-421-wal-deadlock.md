# Bug 421: a short outage between racks deadlocks every WAL

- **Found by** an independent test.
- **Symptom:** three racks lost each other for 2 s while 30 partitions of five replicas got one batch of 11 MB each. All groups
  stayed unavailable, also after a restart.
- **Cause:** only primaries observed the limit on unapplied bytes. Each ring filled with entries that had two copies, none had
  room for a third, and a ring can free only applied entries. Votes waited behind the queued entries.
- **Fix:** `WalOverflow` moves entries that stay unapplied out of the ring into files, when they exceed a quarter of it and
  something waits for space. Each ring then drains without any other node; docs/internals/protocol.md ("Progress") has the argument. No
  stored type changes.
- **Test:** `tests/process/damage/test_wal_deadlock.py`, whose second case fills the WALs on 1.4.0 and then boots this build;
  `WalOverflowTest.*`, with a power loss at every mutation. The simulator's entries never fill a ring, so one seed in eight sets
  `should_always_overflow`. With it on in all of 2,000 seeds, none failed.
- **Cost:** nothing while no group is stalled. Otherwise the other groups wait for 200 ms and for one more write of the stalled
  entries. Those stay in memory, up to the pipeline of each stalled group. The scrubber does not read the files. 1.4.0 does not
  read them either, and [refuses the directory](bug-454-older-release-ignores-overflow.md).

`node upgrade` does not select a release before 1.5.0 while an overflow file exists. `test_rollback_waits_until_the_overflow_files_are_deleted`
checks that with 1.4.0.

Three runs of 45 s on six processes, with WALs of 1 MiB, batches of up to 110 kB, random cuts of links and random kills, had 116 overflows.
All 5,146 acknowledged records were read back, and every overflow file was deleted afterwards.

## Designs that were rejected on paper

| Design | Why not |
|---|---|
| Limit the backups too, and reserve space for one chosen group | The chosen group can lose its majority right after it has used the reserve, and so can each later one. No fixed space gives progress beside any number of stalled groups. |
| Let one group use the two windows beyond the capacity | A ring that 1.4.0 has filled then cannot rewrite the entry at its tail, so the space behind the committed entry is never freed. |
| Select a shorter log in the view change | It needs the vote of every member to be safe, and the votes were blocked too. |
| Ask the replica to write the record that names the moved entries | Its write waits for its queued entries, which wait for the ring. |
| Let a vote overtake the group's queued entries | After a crash, the record would name entries that were never written. The wait is now bounded instead. |

The first version of the fix aborted at boot if a file had entries of a replica that another data directory superseded. The
simulator found that (seed 42).
