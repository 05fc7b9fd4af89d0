# The independent check

The product's authors also wrote its simulator and `vrlog-bench`, so all three can share a wrong
assumption. A model that wrote none of them listed the promises (`docs/guarantees.md`), recorded stock
clients under faults (`tests/faults`), and read the safety-critical code.

## Choice of fault injection

| Need | Chosen | Rejected |
|---|---|---|
| Partitions between nodes that all use 127.0.0.1 | One network namespace; each node has its own group ID, from which nftables marks its connections | A namespace for each node needs other addresses than `vrlog dev` writes. A proxy hides resets. |
| Power loss | `EXT4_IOC_SHUTDOWN` without a journal flush, on a loop device | SIGKILL keeps the page cache. |
| Slow disks | `FIFREEZE` in a duty cycle | The test machine has no device mapper. It has no netem either, so packets are lost but not delayed. |

## Defects found

Each was reproduced with real processes before it was fixed. None was in the replication protocol: all
four are interactions between components that are right by themselves.

**1. A batch overtook its refused predecessor.** The partition resumed appends after a full disk "in a
pause between refusals, or after 1 s". With the refusal delayed on its way to a forwarding node, the
second batch of a connection was stored and the first was not. Reading the router showed a second path
that its author had not reported: the full primary hands over, and the router resubmits the successors to
the new one. No timeout closes either. The primary now changes its admission token before it resumes, and
the router fails the successors of a refused batch instead of resubmitting them.

**2. Retention by outdated settings.** `topic alter` raised `retention.ms` and succeeded; a majority that
was cut off from the control group, or had just booted, deleted by the old value. Replicating the setting
in the partition's log would not help, because the cut-off majority never hears of it. Making `alter`
wait for every partition would only report the problem. Retention now needs a live control session. The
cost is that disks fill during a long control outage.

The same cut-off majority can append to a sealed partition. That stays: the nodes cannot tell it from a
control outage, in which appends must continue. The records stay readable, and a test shows it.

**3. An empty node denied that topics exist.** For a few milliseconds after a boot on a wiped disk, a node
answered Metadata with `UNKNOWN_TOPIC_OR_PARTITION` and cluster ID 0. librdkafka then dropped the topic's
partitions and refused to produce. A node that missed a topic's creation did the same. It appeared only
when several nodes restarted at once, so that clients asked the empty one. A node without metadata now
closes connections, and one with unconfirmed metadata answers `LEADER_NOT_AVAILABLE`.

**4. Full backups deadlocked the cluster.** `min_free_space` was checked only by the primary, and a full
node hands its primaries to one with space. Two backups therefore wrote until 0 and 45,056 bytes were
free. They could not checkpoint, their WALs filled, and the control group lost its quorum, so the topic
could not be deleted. Filling a disk with another file, as the first tests did, never showed it: the
reserve file covered the few seconds of load. Refusing appends whenever any member is full was simplest,
but lets one disk stop a partition. Now a full backup falls behind while the others form a majority, and
otherwise the primary refuses. Heartbeats carry `is_disk_full` for that.

## Tests that were changed after a failure

| Change | Finding |
|---|---|
| The partition's random history scrubs twice | As strict. The first call only ends a pass that began before the damage. |
| It repairs again after its last power cut | Weaker: a repair that was not durable would have passed. A further power cut without a repair restores the check. |
| Protocol probe coverage counts scenarios as well as seeds | Every probe must still be hit, and the rare one got its own scenario. |
| The simulator ignores a vote that is older than an acknowledgement in the same view | Right: the vote was created before the acknowledgement. |
| It exempts a view that only a restored disk had stored | A real limit of promise 3, now documented. |
