# Telling a torn WAL tail from damage

## Problem

Truncating at the first bad checksum loses acknowledged entries when the cause is damage. Treating
every bad tail as damage stops a replica from voting after an ordinary power cut, and in a shared WAL
it stops all of the shard's replicas.

## Options

These were reasoned about, not measured.

| Option | Cost | Result |
|---|---|---|
| One checksum for each write | None | Every torn write is undecidable. |
| A second flush that marks the write complete | Twice the write latency | Nothing is undecidable. |
| A checksum and position in each sector | 16 of 512 bytes | Only a tear inside a sector, with all other sectors written, is undecidable. |

The third was chosen. One valid sector of the previous lap proves that a write never completed. Each
sector also names the extent of its write, so that proof does not depend on the first sector.

## Wrong first attempts

- **Keeping the intact writes after an undecidable one.** If the first was merely torn, a log would
  continue past an entry that exists nowhere, and its group would wait for that entry forever. They
  are now discarded together, and all their groups are marked.
- **Discarding them moves the head back**, which peers would take for a disk rollback. The position
  in heartbeats therefore includes the sum of all discarded ranges.
- **Erasing the window without a record.** A power cut during the erase would leave a damaged sector at
  the head, and an intact replica would become recovering. Boot stores the head before it erases.
- **Reporting damage at every boot** until the tail passes it would make a repaired replica recovering
  again. The shard record keeps a fingerprint of each reported write.

## Limit

If the disk acknowledges the very last write and drops or misdirects it, and the node crashes before
the next write or marker, the ring looks as if that write never started. Only the position that peers
heard can reveal it.
