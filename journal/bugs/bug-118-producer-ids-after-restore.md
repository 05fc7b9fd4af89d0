# Bug 118: a restore could issue a producer ID twice

The project's own list of limits named it. The second producer's first batches can pass for duplicates, and are then acknowledged but not stored.
No collision was ever observed; the test shows two processes that issue IDs from one block.

## Cause

The block of an ID was the metadata version of a registration, which a restored control group uses again. A node without a control group
also continued in the block on its disk, although that disk could be old. Only a random index kept n IDs apart, and failed with a
probability of up to n / 2^26.

## Fix

Each branch of the metadata shifts the blocks by 2^20 to 5 * 2^20, as its random ID decides. A restored control group starts a branch, so
its blocks lie above those of the lost history. A node that cannot register after a reboot draws one of 2^29 blocks that no registration uses.

I rejected wholly random IDs. They would make uniqueness a matter of chance without any restore, and a partition's summary of expired
producers drops its lowest block first, so blocks should grow with time.

## What remains

Chance decides if the lost history had a cold start of its own or more than 2^20 versions, if one backup is restored twice, or after 128 branches.
Two processes' n IDs then overlap with a probability of about n / 2^52. For a random block it is about n / 2^59.

No fix can make that zero. Two boots of a whole cluster from one backup have the same disks, and differ only in their clocks and
random numbers. No promise of vrlog rests on a clock.

## Test

`tests/process/restore/test_producer_ids_after_restore.py`. The remainder has no expected failure: a collision needs equal random numbers, which only a changed build would draw.

## Cost

No format changes. After a rollback, 1.4.0 finds a block above its own on the disk. It continues in that block, after its usual wait of 1 s.
