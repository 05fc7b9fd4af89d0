# Offset reservation and "no gaps"

## Problem

Offsets must never be reused, readers must see no gaps, and the durable record must not be written
for each append. The usual block allocator meets the first and third: it reserves a block, and after
a crash continues at the block's end. That leaves a gap of up to a block at every crash.

## Options

| Option | Outcome |
|---|---|
| Write the next offset with every append | Four more sequential disk writes for each append. Not built. |
| Continue at the end of the block | Gaps. Not built. |
| Derive offsets from the log, and keep the reservation as a ceiling | Chosen. |

## Why the two fit together

An offset becomes visible, to its producer or to a reader, only when its entry commits. Every later
view starts with every committed entry, and each entry carries its `end_offset`. Continuing at the
end of the chosen log therefore never repeats a visible offset and never skips one. The offsets of
dropped entries are assigned again, but nobody has seen them. A restarted primary cannot assign them
twice in one view, because it never resumes that view.

So the log, not the reservation, makes offsets unique. The reservation adds a check: `offset_limit`
is durable before any entry that needs it is written, so a WAL entry beyond it proves that the
record is older than the WAL, and the replica boots as restored.

## Details

- The limit stays one to two blocks (2^20 offsets each) ahead, on backups too. With blocks of 100,
  1,050 appends cause 10 writes of the record; a test asserts that count.
- A request that does not fit waits for one write.
- The check is made before an entry enters the in-memory log. The alternative, a queue of entries
  that wait for the limit, deadlocks in a view change: the record that raises the limit would name
  a head that is not written yet, and that head waits for the limit.
