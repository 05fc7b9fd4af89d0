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
close the case that it exists for. The default keeps that risk, and `docs/protocol.md` states it.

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
had grown. The protocol simulator found this in 3 of about 15,000 seeds; it still excludes such
restores. The replica now waits for the control group. No new message was needed: metadata that
contains this process's registration is newer than the boot, and a primary ends an epoch only while
the assignment shows a move. `test_restored_sole_member.py` checks it; the model does not.

## Not solved

- A restored sole member of the control group can only wait for peers, for 5 s. When they do connect,
  it stays recovering, but it did not catch up in 60 s. The likely cause, not verified, is that its old
  metadata has no address for them. An empty directory recovers the node.
- A restored replica that becomes a new incarnation is, until the reconfiguration commits, a lost
  member. If a second member of three finds an undecidable tail in that window, the group waits.
