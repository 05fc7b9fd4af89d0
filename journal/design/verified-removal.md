# Removing a copy only after the others are verified

## Problem

A caught-up member has acknowledged every entry, which says nothing about its older segments. `topic alter --replicas 1` kept a
member with one flipped bit and deleted both intact copies (B1). Decommissioning ignored sealed partitions (B2).

## Options

| Option | Result |
|---|---|
| Check in each admin command | Misses rereplication, and the check would be hours old when a long move ends. |
| The departing node asks before it deletes its files | Keeps the bytes, but it is no member any more, so it is no donor for the repair. |
| The primary checks before it proposes the reconfiguration | Chosen. Alter, move, rebalance, decommission, rereplication and control-node changes all pass there. It uses `ChecksumRecords`, which every release answers. |

Every remaining member is read, although a learner has just copied all records. A learner can reuse a prefix, and a damaged second
member would leave the group with less redundancy than its status shows. The cost is one read of the partition on each remaining member,
at up to 160 MiB/s (computed, not measured); a new primary starts again. A member that is down is skipped if a majority passes, or one
dead node would block the replacement of another.

Checkpoints and durable records are not read back. A group that shrinks to one member rewrites both from memory at once, while the
former members keep their files for six more failure timeouts.

## Other deletions that were reviewed

| Path | Why it is safe |
|---|---|
| A replica that its assignment no longer names | It follows a checked reconfiguration. |
| A new incarnation on the same node | It keeps the checkpoint and the segments. |
| A learner that is no longer a target | The members still have what it copied. |
| Erasing a refused directory | Only one that never joined a cluster. |
| Salvage | It deletes nothing. |

A replica that has lost its checkpoint is still replaced by an empty learner once a primary serves. That destroys the last copy of a
range only if the range is also damaged on all other members.

## A replica without its checkpoint

Such a replica deleted its segments as soon as a primary served. That destroyed the last intact copy of a record that both other
members had damaged, and the records of a fork. It now compares every intact batch with the primary's checksum first.

Keeping the files for the new learner was rejected: a state transfer replaces the last file, and discards differing records that
are not applied. Archiving whenever the primary cannot read would lose nothing, but would leave the repair to an operator. The
segments therefore answer repair calls. The price is one read of the partition on both nodes before the refill starts.
