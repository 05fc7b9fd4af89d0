# Reversible deletion

## Problem

In 1.2.4 one wrong argument destroyed records within seconds: `topic delete` of the wrong topic (C1),
`retention.ms=30` without its unit (C2), an AlterConfigs request that omits a key, or a wrong offset for
DeleteRecords. A deleted name could also be reused while nodes that were cut off from the control group
still acknowledged appends to the old topic (B4).

## Where the state lives

| Option | Verdict |
|---|---|
| New metadata fields in format 4 | Not built. A cluster can stay at format 3 for weeks after a roll, and would be unprotected. Every deleted topic would block `upgrade revert` for a day, or be erased by it. |
| Each node moves the files to a trash directory | Not built. The assignments are gone from the metadata, so nothing could restore them, and moves, refills and format changes would pass the files by. |
| A rename to `@deleted:<name>:<id>`, and settings keys that start with `@` | Chosen. Every format holds it, and there is one mechanism. The groups keep running, so repair, decommission and revert need no special case. |

The cost: a deleted topic's idle replicas use memory for a day, and a release before 1.3.0 lists the topic
under its new name and never purges it.

Old releases remove a name from their index only when they remove a topic. A plain rename would leave
a dangling entry there, which `topic list` dereferences. The delta therefore also creates and removes a
placeholder with the old name. `test_deleted_topics.py` replays that on the real 1.2.4.

For a shorter retention, the first design kept the old value in `retention.ms` and the new one in a pending
key. That protects partitions that an old release leads. But an operator who cancels the change through an old
control primary would leave the pending key, and a new primary would later apply it. So the setting holds the
new value and `@previous.retention.ms` the old one: a stale key can only retain more.

## Time

A stored wall-clock deadline purges early when a clock jumps. The control primary instead counts down a
stored remaining time, counts at most `session_timeout` for each tick, and commits it every 10 minutes. A
failover postpones a purge by up to 10 minutes, and restarts a retention delay.

## When a name is free

| Option | Verdict |
|---|---|
| A lease from the control group | Appends would need a control quorum. |
| A majority of each group has seen the deletion | Wrong, since the groups keep running: the informed backups still vote for an uninformed primary. |
| Every node has seen it | Correct, but any dead node in the fleet blocks every name. It is the rule only while a member runs a release before 1.3.0. |
| Informed replicas suspend themselves | A dead member could then never be replaced. |
| Informed replicas refuse clients, and send no vote to the members that the metadata lists as fenced | Chosen. |

`NodeReport::converted_version` looked sufficient as the confirmation. It is not: a fenced replica that missed
a format change cannot convert, so its node would never be unfenced. It also waits for a heartbeat of 500 ms.
Nodes call `topic.confirm_deletions` instead, which needs no format.

With the fence and the refusal of clients left out, `CutOffPrimaryIsFencedBeforeTheNameIsReused` fails: the old topic
serves a read and acknowledges an append after the name was reused.

DeleteTopics followed by CreateTopics through librdkafka (10 partitions, 5 nodes, an unoptimized build, a machine at a load
of about 60 on 32 cores) took a median of 0.20 s and at most 0.52 s in 100 cycles, and 2.1 s in one cycle with a dead member.

A member that confirmed, and then returns with a disk from before the deletion, was
[bug 117](../bugs/bug-117-old-disk-revives-deleted-topic.md). Sealed partitions count as stopped, as `docs/operating/salvage.md` already assumes.

## DeleteRecords

The Kafka request has no flag, and clients expect the low watermark to move at once. So it moves at once, and the
records stay for `record_deletion_delay`. That is replicated state and needs format 4. At format 3 the deletion
is final, and a revert makes the delayed ones final instead of being refused.

## Readiness and pause

`/health/ready` ignored learners, so a node that was being refilled was ready (C4). Requiring a spare member in
every group at all times would make all nodes unready when one fails. It is required once after each boot.

After a rollback, a node's previous build is the newer one, so "the target is the previous build" alone would let a
paused roll continue (C5). The target must also not be a later release, nor a build that was left during
this pause. A rollback that was already waiting is paused like any other request.

## Consumer offsets

DeleteGroups at first only logged the offsets, so an undo meant retyping them. The primary now commits them to a hidden group
before it deletes them. That uses existing entry types, so it works before a finalize. It costs a reserved prefix of group IDs.
No other design was built, and nothing was timed.
