# Parity in compressed blocks

## Problem

In layouts 1 and 2, damage costs the batches that it touches, so replicas that each lose another record repair each other. In a
[compressed block](segment-compression.md), one flipped bit costs about 1,000 records. Three flips at neighbouring records of three replicas
lost the block for good, and the simulator had been changed to avoid that case.

## Options

Only the last one was built. The sizes are arithmetic, for JSON telemetry in blocks of about 48 KiB.

| Option | Cost | Limit |
|---|---|---|
| Smaller blocks | 4 KiB of batches store 0.34 bytes for each value byte instead of 0.19 | The case remains, with fewer records. |
| Combine the peers' bytes | A checksum for each sector, 1% | Replicas need identical blocks. Boundaries follow each replica's writes and checkpoints, and the bytes its zstd version. |
| Reed-Solomon over chunks of 1 KiB, with a CRC for each | 11%, and five multiplications for each byte | It corrects any five chunks. Small blocks need other parameters. |
| **XOR parity of one sector, and a locator** | 9%; 1.6 to 2% of incompressible blocks; 12.5% of blocks below 32 KiB | One burst |

Disks lose sectors and flip bits, and each is one burst. One correctable copy among the replicas is enough, so a second burst in a block
matters only if all replicas have one.

## Design

The syndrome shows which bits of which columns have changed, but not in which rows. Trying each position against the block's checksum
takes quadratic time. The trailer therefore has a 24-bit hash of the row sums, which a sliding window updates in constant time. The block's
checksum then confirms the candidate, and the digest of the batches' CRCs confirms the result. Row sums are additive, because XOR would
cancel for equal damage to two words.

The trailer repeats the size, so a burst that destroys the header is corrected too. A producer can choose records whose parity contains a
block marker, so a mask removes it.

Peers are asked first, and the parity only when none supplies the records. Peers cover any damage, and their path stays the common one.
A partition with one replica now also survives such damage, which it does not in layout 2.

## Tests

The simulator again damages neighbouring records on all replicas, at any bit of their blocks. `test_reports_damaged_range` needs damage that
stays, and now overwrites 6,000 bytes instead of 6.

A unit test then found an older defect. A repair in place can merge two blocks, and the new index is never synced. After a power loss, the old
index pointed into the merged block, and reads reported damage. The repair now removes the index first.

## What remains

Records are lost if every replica has two bursts, or one longer than the parity, in blocks that overlap. Layout 2 would survive that
where the bursts hit different batches.
