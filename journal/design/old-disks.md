# Restored disks: "a view change with every member" is not enough

## Problem

The starting design let a restored replica keep its identity through a view change with every member
present, and let any booted replica vote after a fresh StartView. Both were reasoned, not checked.
Working through delayed messages suggested four holes. Each is now a seeded bug in `spec/`: the rule
as first stated has a counterexample, and the corrected rule has none within the model's bounds.

| Seeded bug | States to find it | The failure | Correction |
|---|---|---|---|
| `VOTE_OF_EARLIER_BOOT_COUNTS` | 185,696 | R votes for view 2, is restored, and helps view 1 to commit. The delayed vote then starts view 2 without that entry. | A peer changes its nonce when it sees a new boot ID, and counts only votes that echo it. R waits until every member has done so. |
| `RESTORED_REPLICA_REUSES_VIEW` | 61,790 | R starts a view and is restored. The others still vote in that view, so R starts it again. | R acts only above every view that the members report after its boot. |
| `RESTORED_REPLICA_RECOVERS_AT_END_OF_EPOCH` | 337,368 | R acts in epoch 1 and is restored to epoch 0. The other old members never learned of the commit, so R recovers with them and enters epoch 1 as if for the first time. | R stays recovering if the view's log ends with a reconfiguration. It may acknowledge in that view, or the epoch could never end. |
| `STRICT_REPLICA_JOINS_ANY_FRESH_VIEW` | 16,421 | R votes for view 1 and is rolled back. The deposed primary's StartView is fresh, so R acknowledges in view 0 again. | With `strict`, R first hears from 3 of 3 or 4 of 5 members. |

The last correction makes `strict` more expensive than its name says: it also keeps a restarted
backup out of a running view while another member of three is down. Without it the setting would not
close the case that it exists for. The default keeps that risk, and `docs/internals/protocol.md` states it.

The whole-node simulator found a fifth: a disk rolled back to before a replica existed founds it
again. With `strict`, a founder therefore starts like a booted replica.

## Holes

Taking the highest log, as VSR does, can stop a group that has an intact majority: the highest log's
hole may be an uncommitted entry that no other replica has. Any log that outranks a majority
contains all committed entries, so the primary takes the highest intact one of those. This needs no
per-entry nacks.

## What random simulation does not find

Sixteen rules of `src/vsr` were removed one at a time. 1,000 seeds and the scenarios of the time
missed seven, including three of the corrections above: they need a delayed message, a restore and a
view change in one exact order. `stale_message_test.cpp` now scripts those steps against one
replica. The model finds each of its bugs within seconds.

The first model had 643,246 states with one entry and did not finish with two (over 10 million).
Merging steps that nothing can observe between, and exploring only the start of the last view,
brought two entries to 519,957.

## A sole member

A disk restored from a one-member epoch has no peer to ask, and resumed that epoch even if the group
had grown. The protocol simulator found this in 3 of about 15,000 seeds. The replica now waits for the
control group: metadata that contains this process's registration is newer than the boot.

The first fix left five defects. `SoleMember.*` and `StaleMessages.*` reproduced each before its
correction. The model has no sole member.

| Defect | Correction |
|---|---|
| A sole control member resumed after 5 s of silence, and forked the cluster. | It waits for a later member or for `node confirm-restore`. |
| If later members did connect, it never caught up. Its metadata had no address for them, and addresses were learned only from outgoing connections. | A heartbeat from an unknown node supplies its address. |
| Meanwhile it raised its view after every write. It needed a view above a floor in a later epoch. | Such a replica is no candidate. |
| "No move is pending" was taken for "no move was committed". Reverting an unreported move let the replica resume. | The assignment records an abandoned move. A healthy primary clears it with an epoch of the same member. |
| After a block-level rollback, a sole member led at once, even with `strict`. | It waits for its registration. |

Options for the control group that were reasoned and not built:

- A longer timeout only makes the fork rarer.
- Asking every node of the copy's metadata, and the seeds, proves nothing. The copy of a one-node
  cluster names no other node.
- Refusing to grow a one-member control group would remove the case, and also the only way from a trial
  on one node to a cluster.

Asking the former targets of a move would spare the operator's confirmation. It was rejected because a
delayed commit of the lost boot can reach a target after its answer.

## Not solved

- A restored control group defers a node with newer metadata only until its own version has caught up.
  Versions do not name their history, so the two histories then mix.
- A restored replica that becomes a new incarnation is, until the reconfiguration commits, a lost
  member. If a second member of three finds an undecidable tail in that window, the group waits.
