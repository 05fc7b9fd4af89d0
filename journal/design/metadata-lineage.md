# A control group that has gone backwards

## Problem

In 1.2.4 a metadata version was only a count. A restored control majority deferred the nodes with a higher
count, went on committing, and mixed the two histories once its count had caught up. It issued a live topic's ID
again, and a producer ID block (A8). It also forgot a node's disk ID as soon as another replaced it, so the same
snapshot was detected only once (A7).

The freshness rule makes this rarer, but not impossible: `majority`, a wrong attestation and a restore of all
control nodes remain.

## Where to store the history

| Option | Result |
|---|---|
| New fields in format 4 | No protection between the roll and `upgrade finalize`, and a revert would erase the history. Not built. |
| Derive it from the registered process IDs, which are random | Needs no new state, but the evidence disappears when the restored node registers a second time. Not built. |
| A setting of the topic `__control` | Chosen. Every release stores and copies unknown settings unchanged, so digests match in a mixed group and a rollback keeps the history. Each node has it, so peers refuse a retired disk without a control quorum. |

`Register` has no free field either. The branch ID is the upper half of `session_id`, which older primaries only compare.
The cost is that `Lineage` has no schema fingerprint: a later change needs a second setting.

A branch starts only after a cold start, because each one makes all nodes rewrite their metadata file. A new primary whose
node had a confirmed session within `session_timeout` skips the survey and the branch, so an ordinary failover costs nothing.
A cold start costs one round trip, or 500 ms if a machine is silent.

## Topic and producer IDs

The survey cannot see nodes that are down, so IDs must be safe without it. Raising `next_topic_id` was the first idea, and is
wrong: an absent ID below it means "deleted", so the jump would erase the lost topics. The lineage lists the issued ranges
instead. The gap is random, because two restores of one snapshot would otherwise choose the same IDs, and it is a fraction of
the unused IDs, so they never run out. It is at least 65,000 in a new cluster.

Producer ID blocks are metadata versions, which cannot jump at format 3. The start inside the block is random instead. That is
unique only with high probability.

## The way out

Refusing all changes for good would make the operator rebuild the cluster, although each node has a whole copy of the metadata.
`cluster recover-metadata` commits that copy as ordinary deltas, pads the version with empty ones, and adds the copy's branch last.
One snapshot delta would be shorter, but does not fit one entry. The merge is not automatic: after a real fork it replaces users
and settings.

## All members restored (A10)

Withholding the votes of restored replicas was not enough. With a block image, three of three members started a view and
acknowledged offset 1 again before the control group's answer arrived 300 ms later (`RestoredMembers.AllWaitAfterABlockRestore`).
A process without proof therefore leads nothing until it has registered, or `boot_wait` has passed.

The process test then hung after the confirmation: the restored group's leader epoch was below the one in every leader table, so its
reports were ignored and status showed no primary. A primary that finds a higher epoch there now starts membership epochs with the same
members until it has reached it. That works at every format version.

## Clones (A11)

A clone of the control primary registers with itself, so no primary can refuse it. Each process therefore probes its own registered address.
Holding the replicas only when the address had changed was too little: a clone with the same advertised address reached the peers first, and
was restarted as a restored disk or kept running. They are now held unless the previous process is known to have run on this machine.

## Not solved

- All members restored by block image, on rebooted machines, with the control group unreachable or less than about 1 s of writes
  after the copy: nothing that is reachable knows of the lost writes.
- A clone that boots while its original is paused or cut off looks like a disk that moved to a new machine, and replaces it.
- A control group that forks while all newer nodes are unreachable can add the same partition index, or create `__consumer_offsets`, a
  second time. Those group IDs are fixed.
- A 1.2.4 control primary checks nothing, and a 1.2.4 node is compared by its version alone.
