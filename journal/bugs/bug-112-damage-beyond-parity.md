# Bug 112: different damage on each replica loses a whole block

**Partly fixed.** The [journal of the parity](../design/block-parity.md) names it. An independent test lost 200 records with two flipped bits on each node.

**Cause.** The decoder assumed one burst.

**Fix.** The syndrome shows the damaged columns of each burst, and only their rows are unknown. `correct_scattered_bursts` tries each run of
columns in each row; the locator filters the attempts, and the block's checksum decides. The stored bytes are unchanged, so it covers existing segments.
The work is bounded, at about three damaged words or two sectors in a block of 256 KiB, and more in a smaller one.

**Second fix: combine the damaged copies.** When no peer and no parity restores a range, the replica fetches the damaged bytes of each member whose
history it has verified (`ReadDamagedRecords`). It takes the majority of each byte. Failing that, it divides each pair of copies into four regions between
their differences, and tries every choice. Each candidate also gets the parity, and the block's checksum decides. The call belongs to format 7, but two
nodes of this release exchange it at any format level, and nothing stored changes.

An independent test broke it with three consecutive damaged blocks, whose differences took all regions. The copies are now cut to the first block
(`tests/process/damage/test_consecutive_damaged_blocks.py`).

**Where that attempt fails.** It needs two replicas with an equal block, and each cuts its blocks by the timing of its writes and checkpoints. The share of
records in such blocks, for 15 s of 200-byte records on a loaded machine, with `checkpoint_interval = 3s`:

| Records a second | Equal on two replicas | On all three |
|---|---|---|
| 100 | 0% | 0% |
| 1,250 | 39% | 13% |
| 10,000 | 69% | 25% |

A block of one large batch, and one that a state transfer has copied, is always equal. Replicated boundaries would raise the share, but not to all: a
checkpoint must sync a partial block whenever its own shard's WAL fills, and a deferred block differs from a compressed one.

**Why no decoder can close the worst case.** Compression stores a repeated text once, in the first record of the block that has it. Let all records repeat one
text above 4 KiB, and let each replica's blocks start at other records. Damage to the first record of every block then hits different records on each replica, and removes every copy of the text.
No layout that compresses across batches with unequal boundaries can therefore promise what layout 2 does. This covers only damage to every block
of every replica. It does not show that one damaged block on each is beyond repair. The remaining fixes are to give up that compression, which is the purpose of
format 6, or more parity, which only moves the limit.

**Tests.** `tests/process/damage/test_damage_beyond_parity.py` has passing tests, and an expected failure for different boundaries. `Block.CorrectsThreeFlipsOrTwoSectorsInDifferentColumns`.

**Cost.** CPU time in the background, for blocks that the single-burst decoder rejects. A range that stays damaged makes each replica fetch up to 4 MiB from each peer every 32 s.
