# Bug 230: a confirmed restore used a lost leader epoch again

An independent test found it: OffsetForLeaderEpoch did not show the truncation.

## Cause

The primary raised its epoch only up to the known one, and served meanwhile.

## First fix

A restored replica set its own minimum leader epoch 10,000 above the highest one that it knew, and as primary raised the epoch with the
command of format 4. The minimum was not stored, and a member that was not restored had none. Such a member is the preferred first
primary, because it is the only one that is not recovering.

## Fix

The minimum is the view number. A member that votes only because of the confirmation first requests a view of that number. Every member
stores it before it votes, so any later primary of the membership epoch has it, also after a restart. Below format 4 the primary
commits one `kViewStart` entry for each skipped epoch before it serves, which every release applies alike.

From format 4 the number is also at least the seconds since the start of 2026. Two restores of a whole cluster from one backup would otherwise
choose the same epoch. Below format 4 they still do, since that would take millions of entries.

An independent test then restored a backup of format 3 after an earlier restore, and the primary set out to write 32 million entries.
It now moves to the topic's format first. A cluster that is reverted to format 3 between two such restores still writes them all.

## Beside 1.4.0

A first primary that ran 1.4.0 skipped nothing. A view that needs the confirmation needs the vote of every member, so a confirmed replica
now votes only in a view whose primary runs this release, by the metadata, and requests the next such view. A refusal of the confirmation would have
blocked a recovery during a roll.

The attempt fails if a node with 1.4.0 is confirmed first. Its vote and another make a majority, after which a restored replica votes
without any confirmation, as it must when only a minority was restored. That is an expected failure. A member with 1.4.0 can also take over
before the raise is committed.

## Test

`tests/process/restore/test_restore_reuses_leader_epoch.py`. Two restores of a whole cluster below format 4 are an expected failure. Both have the same disks, so only a clock
could order their epochs, and each step of that clock costs an entry in every partition.

## Cost

A restored partition's leader epoch is in the tens of millions, of about two billion. Below format 4 a restore writes 10,000 small entries
for each partition, which displace its lineage, so an older replica is then compared by its records.
