# Leader epochs of a recreated topic

## Problem

librdkafka keeps a partition's leader epoch when the topic ID changes, and ignores Metadata with a lower one
(`rd_kafka_toppar_leader_update`). After a recreation its consumers sent the old epoch and got `UNKNOWN_LEADER_EPOCH`
forever (E7).

## Options

Only the last was built; the others were rejected from the clients' source.

1. **Serve a higher epoch.** The client would still ignore every leader change until the new epochs pass the old, and so stay
   with a dead node. It would also keep its old position, and skip the new topic's first records.
2. **Report epoch -1**, which resets the client. The node that sees the Fetch need not be the one that gets the Metadata
   request, and always reporting it loses leader hints and the protection from stale Metadata.
3. **Add a per-topic base in the Kafka layer.** Clients commit epochs with their offsets, so the base could never be dropped,
   and would block `upgrade revert`.
4. **Raise the partition's own epoch** (chosen). A new or restored topic gets a minimum above the reported epochs of the
   deleted topics of its name and of all purged topics, and its primaries commit a `RaiseEpochCommand`. The resulting state is that of
   format 1, so a revert only forgets the minimum. OffsetForLeaderEpoch then tells a consumer of the old topic that its
   epoch ended at offset 0, and it reads the new topic from the start.

Purged topics share one minimum, because one by name would need a record for each. Routing still uses the host's count of
primaries, which must rise by one to show that none was missed.

## The rollback that stalled

A mixed soak waited for a restart permit with "no primary". The raised epoch was only in the partition's state. A 1.2.4 primary
reports the count of primaries in the checkpoint's header, which was 100 lower, so the control group ignored its reports. A change
of format now copies the partition's epoch to that count. Copying it at the raise would make routers count 100 missed primaries.
