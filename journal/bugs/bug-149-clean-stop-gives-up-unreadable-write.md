# Bug 149: a clean stop or a scrub gave up an unreadable WAL write

**Found by** an independent test. A block was unreadable during one boot of two members. After SIGTERM and a boot without errors,
their group waited for the entry forever, although both files still held it.

**Cause.** The tail followed the oldest entry that the process had read, and so passed the one that it had not.

**Fix.** While any replica of the shard is damaged, the tail stays at that write unless the ring needs the space, and the scrubber leaves it there.

**Tests.** `test_bad_block_is_not_overwritten` and `WalDamageTest.UnreadableLastWriteReturnsOnceItIsReadable` stop cleanly.

**Cost.** None. The other groups of the shard can still wrap the ring over the block.
