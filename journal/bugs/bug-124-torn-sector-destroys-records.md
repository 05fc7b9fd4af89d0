# Bug 124: a torn sector of an append destroyed checkpointed records

**Found by** an independent test. Power failed while three members appended a fourth record to their segments. One random
sector on each destroyed the first three, whose WAL entries were released.

**Cause.** An append starts inside a page, so the kernel writes the synced part of that page again. Repairs in place did the
same at both of their ends.

**Fix.** Such a page is [saved](../../docs/internals/segments.md#saved-pages) and synced first. It is a source for repairs, like parity:
the batch's own checksum decides whether it is used, so boot reads nothing more, and a stale copy is harmless.

| Rejected | Why |
|---|---|
| Pad to 4 KiB at each sync | Layouts 1 and 2 have no padding, and layout 3 cannot pad a block that is already written. |
| Start a segment at each checkpoint | One file a minute for each partition. |
| Carry the page in the checkpoint | It needs a new format, and would protect no cluster before its finalize. |

**Tests.** `TornPage.*`, for each layout.

**Cost.** One write of up to 4 KiB and one sync for each sync of a segment, in the background, and one small file for each active
segment. `salvage` and the dump of an archive see the restored batches only after a repair. If 1.4.0 deletes a segment, that file stays until
the replica is removed.
