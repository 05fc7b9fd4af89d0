# The directories of a large topic

## Problem

Each replica has two directories, and each takes a block of 4 KiB on ext4. Linux keeps those blocks in the page cache of the device, and writes them all when that cache is due.
With 40,200 replicas on one disk, that was a burst of 330 MB, 13 to 21 s after the topic had been created. WAL writes waited 119 to 143 ms, and producers up to 479 ms.
It was the [longest stall](../measurements/dense-topic.md) of every run without an event.

## Options

| Option | Outcome |
|---|---|
| An `fsync` of each new directory, one at a time in the background | Built and removed (`DirectoryWriteBack` in the history of `src/storage`). On this kernel's ext4 without a journal it wrote the inodes and not the blocks: `Dirty` rose by 350 MiB in two runs, and stayed. With a journal, it would commit the blocks and leave their write in place for later. |
| Create a directory with its first file | Not built. It is the only option that avoids the bytes. However, a directory names the group of a lost slot, and about ten writers of files rely on it. Under even traffic, the same burst would follow the first segment writes. |
| `syncfs` after each 2,048 directories within 30 s, on a thread of its own | Chosen |

I first took one run of the `fsync` for a success, because its burst had fallen into the warm-up. Only the count of dirty pages showed that it did nothing.

## Measurements

One run each on a shared machine, with 40,200 replicas on one disk.

| | Before | With `syncfs` |
|---|---|---|
| `Dirty` after the creation | 350 MiB more than before it | 1 MiB |
| Longest WAL write under load, ms | 143, in 56 s | 41, in 86 s |
| Longest stall of a producer, ms | 479 | 100 |
| Time to create the topic, s | 5 to 6 | 5 |
| Longest WAL write during the creation, ms | 176 to 309, in three runs | 522, with 1.3 GiB of other programs' dirty pages |

## Cost

The bytes are the same, and move into the creation, which already delays appends. `syncfs` also writes the dirty pages of other programs on that file system, and a process cannot exit
until the call has returned. Both happen only after a node has created 1,024 replicas within 30 s. XFS and ext4 with a journal were not measured.
