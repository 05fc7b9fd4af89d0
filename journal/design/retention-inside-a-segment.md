# Retention inside a segment

## Problem

With the default `segment.bytes`, a partition of up to 256 MiB is one span and one file. On three full disks, lowering `retention.bytes` to a
seventh of each partition freed nothing, because only whole spans expired. All 12 partitions kept refusing appends.

## Options

| Option | Verdict |
|---|---|
| Expire the whole span | It deletes the newest records, which the limit promises to keep. |
| Punch a hole below the start | It needs no space. But an index is rebuilt from the first byte, so the previous release would find damage after a rollback. |
| Replicate finer spans | It needs a format, and helps no data that is already written. |
| Expire up to a batch inside the span, and let each replica copy the rest of its file | Chosen. `ExpireCommand` already takes any batch boundary, and a repair already begins a segment at the start, so no format changes. |

## Decisions

- The primary reads only the records that stay, from a guess by offsets, and doubles the range if they are too few bytes.
- A span is cut only if its excess is above a quarter of the limit. No span that was written under that limit is, so steady retention reads nothing.
- A file is copied only if its expired prefix exceeds the present segment size. Otherwise every expiry on a refilled replica, whose files
  end at other offsets than the spans, would copy a segment.
- A boot removes a segment that its checkpoint does not list. The first design listed the new segment only as the log's start. A start that advanced
  during the rename would then have left a checkpoint that names neither file, so the base offset is listed for the whole trim.

## Cost

A cut span keeps its whole size in the replicated state. A second preview of that span therefore overstates the bytes, and so does `stored_bytes`
of the layouts without compression, until the span expires.
