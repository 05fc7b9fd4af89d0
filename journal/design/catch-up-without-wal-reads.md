# Catch-up without reading the WAL

## Problem

A replica that was away needs committed entries. The design left open where the donor reads them.

## Options

Both were compared by reasoning; only the second was built.

1. **From the donor's WAL.** It needs an index from op to ring position for every entry, reads that race
   with the ring's reuse, scrubbing of the WAL, and a second kind of damage at run time. A replica that is
   away for longer than one lap still needs a state transfer.
2. **From memory, or else by state transfer** (chosen). A state transfer copies only the records that the
   replica lacks, plus a small snapshot, so it costs about as much as the entries would. The WAL becomes
   write-only after boot.

The consequence is that state transfer is a common path, which every longer restart exercises, and not
a rare one.

## Details that were wrong at first

- A transfer that is throttled below the append rate never ends. Only the records that existed at its
  start are throttled.
- The snapshot is fetched last. If it came first, the entries after it would have left the donor's cache
  by the end of a long copy.
- The protocol simulator found that a removed replica which is deleted at once can be re-admitted by a
  primary that still takes it for caught up, which equals a wiped member. A removed replica is now silent
  for six failure timeouts before its files are deleted.
