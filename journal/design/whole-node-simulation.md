# What the simulator checks, and how it aims its faults

## Problem

The first version chose faults uniformly. It found three stalls in its first 5,000 seeds and one
exhaustive run, and then nothing in 25,000 more. Its probes showed why that proved little: no seed had
reached the view change that needs every member.

## What helped

| Change | Effect |
|---|---|
| Check each vote against what its sender acknowledged, instead of waiting for a client to see a loss | With the next row, found that a disk rolled back to before a replica existed founded it again and voted with an empty log, despite the strict quorum. |
| Damage the only running node that holds the last commits | See above. |
| Garble the WAL write in flight on every node at once | The all-member view change went from 0 of 25,000 seeds to 666 of 15,000. |
| Simulate a second format version with the same schemas | Found an old build that was never refused on an empty disk, and an abort when a rollback raced with finalize. |
| Retarget a move while links are blocked, and check that no member is ever deleted | A learner was deleted on a timer after it had become a member. One seed in more than 100,000 had shown it, and only because a wipe then cost the majority. It now shows in 2 of 8,000. |

Two earlier attempts to reproduce the last bug, with disk stalls between the two moves, passed 6,000
and 8,000 seeds. The learner has to miss the commit for longer than its removal delay.

## Wrong expectations of the simulator

- A strict quorum never replaces a lost member. That is its cost, so the simulated operator lowers it.
- A transfer of 512 bytes a round trip cannot catch up with 200 records a second.
- A restored disk cannot respect a view that no other disk had stored.

## Cost

A seed takes 20 to 45 ms of one core on a loaded machine. Slowing each producer after 25 batches in
nine seeds of ten, together with replacing a `std::ranges::copy` that took 12% of the profile, cut the
time of the uniform version from about 39 to 23 ms.

## The first long run with real format versions

15,000 seeds passed once formats 2 and 3 existed, so releases 1.0.0 to 1.2.0 were cut. That was too few:
35 of the next 800,000 failed. Release 1.2.1 has the fixes, and none changes a format.

| Seeds | Cause | Fix |
|---|---|---|
| 25 | The size of a compact batch is known only as an upper bound, so its read could reach an unreadable sector after it. The intact batch was then repaired forever. | A failed read returns the sectors before the failure. |
| 3 | A full WAL needed the checkpoint of a state transfer, whose durable record waited behind queued entries. | Storage adopts that checkpoint too, as it did those of applied entries. |
| 2 | An interrupted growth of the record table left slots that no format change converted. | Boot truncates them. |
| 2 | A rolled-back disk rejoined its epoch, committed the reconfiguration again, and led view 0 of the next epoch a second time. | The rule for restored disks now applies after every boot. |
| 1 | A founder first heard of its group in epoch 1 and became a learner. Another member had an undecidable tail, so the view change waited for that founder forever. | The founder is created as an empty restored replica. |
| 2 | The checker was wrong; see `regression_seeds.txt`. | |

The model had checked rollbacks and reconfiguration only apart. Together they reproduce the fourth row in
1,945 states, and they showed a second defect that no seed had reached: a strict replica joined a deposed
primary although a member had reported a later epoch. It now joins no view below any that was reported.

About 3 million further seeds found two more. The full WAL could still stall if entries were queued between a
checkpoint and its record; a record that waits in a full WAL now triggers the adoption. And a node that was rolled
back while the control group was down issued a producer ID twice, so two producers shared their sequences. Waiting
for the control group would be exact, but would stop new producers during its outage. The node now skips a random
distance in its block.

On release 1.2.1, 4 of 3,300,000 new seeds failed. Two were wrong expectations of the checker. In the third (33144158)
a restored replica had acted in view 0 of an epoch that no member of its old epoch had stored, and then acted in
the old one again. It stays recovering, so nothing is lost. We first exempted that case; the second reader found
the check weaker, so it is strict again. In the fourth (31983658) a late founder was still empty when
another member lost its disk. The group waited, because an empty founder cannot be told from an old disk.

Release 1.2.2 fixes both. Each seed took its old path up to the changed decision, and then passed.

- **33144158.** One option was to act in a new epoch only after an old member has stored it. That would stop an intact
  majority of five when the two other old members fail. Instead, the restored replica asks the next epoch's members
  before it installs a log that ends the epoch. It needs them in that epoch anyway, so no recoverable group waits longer.
- **31983658.** Our guess that the founder must count as restored was wrong. A detected restore changes the disk ID, and
  with it the founding incarnation, so only an undetected rollback is left, which the rules for every boot cover. What
  the founder lacks is the entry that opened the epoch, and it now fetches that before it votes. Both exemptions of the
  checker for late founders are gone. None of 3,000 seeds had created a late founder, so a fault now aims at it.

The simulator had let a node with a damaged disk stop for lack of space at any time. It now allows that only during
boot. With these changes, 1,260,000 seeds passed at `ddf661a`, 980,000 at `4e9c51c` and 1,200,000 at `9d16522`, the
source of release 1.2.2. So did 360,000 seeds of the protocol simulator at `ddf661a`.

## Two freshness waits that the operator missed

Five of 200,000 seeds made no progress before release 1.3.0. In each, a rebooted member of three waited for a failed
member, which is a limit in `docs/guarantees.md`. The product is unchanged; the simulated operator now recognizes both failures.
`FreshnessWait.*` scripts each wait and its remedy.

| Seeds | Cause | The operator now |
|---|---|---|
| 1012192, 1077491, 1149813 | A checkpoint was unreadable at boot. A later bit flip rewrote the sector, and the file was usable again (boot does not verify its annex). The operator read the disk and saw no loss, while the process kept the replica closed. | Also counts a checkpoint that the last boot lost. |
| 1064125, 1163250 | An old build booted on a backup from before a finalize, and rejected every frame. The operator replaced a build only after it exited, which needs a control primary. | Installs the new build if a member waits for that node. |

Exiting at the first newer frame was rejected: a peer that missed a revert sends such frames too, and would stop a valid rollback.
