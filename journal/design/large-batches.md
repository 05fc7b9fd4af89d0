# Batches above the WAL's window

## Problem

Topics that come from Kafka often have a `max.message.bytes` of 10 MiB. A batch is one entry, an entry is in one WAL write, and a
write was at most the window of 8 MiB, which leaves 7.6 MiB. The window is part of the format: boot looks that far past the last
write for the sectors of a torn one. Segments have held batches of 16 MiB in 1.2.4 already.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Split the batch over several entries | A view change can cut it in two, so the partition's state and snapshot would need a partial batch. |
| Split the entry over several writes | Boot, the damage rules and relocation all assume that an entry is in one write. |
| A window of 12 MiB | The ring reserves two windows, so every cluster would lose 8 of its 112 MiB of capacity, and the window would change at each finalize and revert. |
| One write of up to 12 MiB, with nothing else in flight | Boot reads 4 MiB more. A large entry waits for the writes before it, and delays the shard's other groups by one write. |

The reserve of 16 MiB still lets a full ring relocate a write of 12 MiB, which is why the limit is not higher.

## Older releases

They look only 8 MiB ahead, and stop at a larger entry. Such an entry therefore has format 5, so the floor keeps them off the disk,
and a revert purges it like any other. The primary checks its group's version itself, because the metadata of the client's node can
be behind a revert. The coordinator and the control group keep the old limit at every version.

A revert is refused while a topic's setting exceeds 8 MiB, because its producers would start to fail. Stored batches block nothing:
`test_large_batches.py` reverts, rolls back to 1.3.0, refills a node there and reads them.
