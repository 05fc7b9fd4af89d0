# Bug 105: a partial repair overwrote the only correctable block

**Found by** an independent test. Node 1 had one flipped bit in its block [10, 30), and its peers had lost [20, 30). It wrote
a peer's [10, 20) over its block, and offset 25 was lost.

**Cause.** Parity was tried only after every peer had failed, and a splice overwrote bytes that its batches did not replace.

**Fix.** Before a splice, `BlockRepairJob` corrects every block in the bytes that the splice would replace, also one that follows
an uncorrectable block. It writes the corrected bytes at their own position. Before, they were compressed again, and a block
of another size could displace a damaged successor.

A splice or a copy also took unreadable bytes for damage, so an outage of reads could destroy intact blocks. Both now need
[confirmed bad blocks](bug-122-read-error-erases-wal.md).

**Tests.** `CompressedSegment.PartialRepairDestroysNoCorrectableBlock` and `RepairDuringAnOutageOfReadsDestroysNothing`. Three
tests of splices flipped one bit, which no longer reaches a splice. They now destroy the block's body.

**Cost.** A repair that gives up a bad block holds a background thread for 3.2 s.
