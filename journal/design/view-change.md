# View change: head IDs, level-triggered messages, and a write that stalls nobody

## Problem

A handover must stall clients for well under 10 ms, and one write of the durable record is four
sequential disk writes. View change, catch-up and repair all move entries, and each must replace a
log suffix without ever truncating before the replacement is durable.

## Moving entries

| Option | Outcome |
|---|---|
| Logs in DoViewChange and StartView, state transfer as in the 2012 paper | Modelled as `BUG_STATE_TRANSFER_OF_2012_PAPER`: a committed entry is lost, found after 3,041 states. |
| Headers in the durable record, bodies repaired later, truncation by nack quorum (TigerBeetle) | Not built. The pipeline would be bounded by the headers that fit in a 512-byte record. |
| Messages carry one head ID; the receiver fetches the chain, then switches | Chosen. |

The chosen option makes the three jobs one function, `StagedEntries::trace_chain`. Its cost is a
round trip when the new primary lacks entries. Staging every Prepare that cannot be appended removes
that from a handover: the old primary's last Prepares precede its vote on the connection.

Staging the whole gap of a replica that is far behind would need unbounded memory. Committed entries
are therefore adopted one at a time, in any view, without changing `log_view`. That looks like the
paper's bug and is not: a suffix that conflicts with a committed entry can never commit, and the
rank of the log does not rise to the new view. The model includes this step.

## Messages

StartViewChange, DoViewChange and StartView are fields of the heartbeat, which is sent on every
change and repeated every 100 ms. No message has a timer or an arrival order to get right, and one
idempotent function takes every step that the state allows. Heartbeats go between all members, not
only from the primary, so at a crash each already knows which candidates are alive and willing.

Measured with 1,002 replicas in one thread, without encoding or I/O, on a loaded 32-vCPU EPYC guest:
a tick takes 91 ns and a heartbeat 110 ns, so 1,000 idle replicas use 0.4% of a core. A heartbeat
is 100 bytes. One entry with a 170-byte body costs 1.2 us on three replicas together, with encoding
and checksums.

## Sequential writes

The invariants need three: the view before the vote, `log_view` before StartView, and `log_view`
before PrepareOk. The promise of a view begins with the vote, not with the write, so a replica keeps
working in the old view until the write completes. The backup's write of the first entry overlaps
its write of the record. With simulated writes of 0.8 ms a handover stalls for less than 2.4 ms and
a reconfiguration for less than 1.6 ms; the scenario tests assert both.

## Many groups at once

On real disks a roll had a p99.9 of 16 ms against a target of 10, with peaks at the drain and at the return
of the primaries. I first suspected that the preflight and the predecessor's exit took the node's two
cores. In a scheduler trace of a roll, a shard waited for either only twice, for 4.6 and 3.6 ms.

A log line for each batch of durable records showed the cause. A batch takes about 2 ms under load. A
record waits for its group's WAL write, so the idle groups of a drain started a batch at once, and the busy
ones waited 0.5 ms for the WAL and then for that whole batch. Each node split the groups differently. A
group stops when the first node has written its view and resumes after the slowest, and the second batch
also delayed the first half's `log_view`.

A record that waits for the WAL now holds back the next batch for up to 2 ms (`cf1dabb`). The table gives
the time from the old primary's stop until the new one serves, as the median of each of four alternating
runs of six upgrades. Other work varied the disk's speed, so the ratio is the reliable column.

| | Stall, ms | Stall over the run's median batch duration |
|---|---|---|
| Before | 5.1 to 10.2 | 3.29 to 3.68 |
| After | 4.4 to 4.7 | 2.45 to 2.72 |

The protocol's minimum is 2. Rejected without building:

- Every record waits for the shard's last WAL write. A full WAL needs a record write to free space.
- Writing two copies at a time. One power cut could then tear two of the four. [1.6.0 does that](record-rounds.md).
- Sending StartView before the primary's `log_view` is durable. A restarted primary could lead the same
  view with another log, and a rollback to 1.0.0 would remove any new guard against that.

## What failed

- **A founding group changed its view at once.** The primary requested a view change while it had no
  majority, and the backups saw that request in the middle of the first exchange of nonces. It now
  waits one timeout after each new peer.
- **A deaf primary blocked a healthy majority** (seed 29163). Its StartView kept resetting the
  backups' timeout, while they ignored its request because it was not fresh. The simulator found
  this only after its liveness check kept a minority partitioned; 40,000 seeds that healed
  everything had passed. Only a primary that hears the backup now resets the timeout.
- **A deaf voter blocked it too** (seed 68990). Its log ranked highest, and it never heard the
  request for the entries. Only votes of members that are connected in both directions now count.
- **"The highest choice wins" let the worst-connected member pick every primary** (seeds 113160 and
  137424). It saw one candidate, whose majority included a recovering replica. Heartbeats now say in
  which quorums the sender's vote counts, and a candidate must reach one. A group that has to wait
  also stops changing views.
- **A primary that could not commit kept its view** (seeds 149342 and 366322), because it handed over
  only to a willing member. It now hands over to any better candidate than itself.
- **Trying every valid log in turn lost an entry** under an undetected rollback: the lower log was
  valid only by the rolled-back vote. Lower logs are now tried only if the higher ones have holes.
