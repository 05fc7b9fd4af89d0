# Bug 111: damage in the last WAL writes was taken for a torn write

**Found by** an [independent check](../measurements/old-disk-check.md), and listed as a limit. An independent test showed it on real processes:
with the last writes zeroed on two of three members, the group acknowledged their offsets again.

**Cause.** Only a later write declared a write complete. The last ones could be either torn and never acknowledged, or acknowledged and
damaged, and a view change assumed the former.

**Fix.** A second flush. An entry counts as durable only once the shard's [end file](../../docs/internals/formats.md#end-file) covers it. The next
WAL write overlaps that flush. Boot treats damage below the position as [lost writes](bug-123-wal-damage-reuses-offsets.md), and
discards a bad write above it.

Since 1.6.0, only large writes take that flush. A small one [has a copy](../design/one-flush.md) instead.

| Rejected | Why |
|---|---|
| A marker in the ring before each acknowledgement | It lies beside the write, and the test's damage covered both. |
| The witness alone | It passed the test's script, but ends at a reboot. It still decides for a directory of 1.4.0. |
| Waiting for an operator after every torn sector on a majority | A power loss must need no operator. |

The file needs no format. A flag among the shard record's damage fingerprints says that it is current, and a boot of 1.4.0 drops unknown fingerprints.

**Tests.** `tests/process/damage/test_damaged_last_writes.py`, `WalDamageTest.*IsNoTornWrite`, `WalDamageTest.EndFileRevealsALostLastWrite`. A tenth of the
simulator's seeds end by zeroing the last writes of every node.

**Cost.** About twice the append latency, and up to twice the WAL's write operations. `vrlog-bench run --rate 2000 --duration 4s` on three
local nodes with one disk, while other jobs kept the machine's load average above 50 on 32 cores:

| Build | Append p50 of three alternating runs |
|---|---|
| 1.4.0 | 1.31, 1.71 and 0.75 ms |
| With the end file | 3.01, 2.53 and 2.17 ms |

[figures-of-1.5.md](../measurements/figures-of-1.5.md#cost-of-the-fixes-in-150) has runs on an idle machine.
The old assumption still applies to the last writes of 1.4.0, and of a boot that found no space for the file.
