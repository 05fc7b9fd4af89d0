# Bug 467: on full disks, fetches filled the WAL

- **Found by** an independent test.
- **Symptom:** the disks of three nodes filled while 300 partitions had unwritten records. After about 30,000 fetches no group had a primary, and
  `topic delete --purge` failed.
- **Cause:** since [bug 208](bug-208-deposed-primary-fetch.md), a Fetch commits a `kBarrier` entry, which takes a WAL block on every member. So did the control
  primary's periodic check of its quorum, and so does every offset commit. A checkpoint that waited for disk space held the tail, and small entries had no limit.
- **Fix:** while its own disk or that of a partition's member is full, a primary confirms its leadership without an entry. It sends a new nonce, and waits until a majority
  has echoed it with StartViewOk, which has the conditions of PrepareOk. Every release answers a new nonce at once. Earlier echoes stay valid, because
  `renew_nonces` would make the peers count as disconnected meanwhile. On a full disk, coordinators also stop at 11/16 of the ring.
- **Rejected:** a GetEntries reply as the confirmation, because it names neither a view nor a boot. The check also passed 1,500 simulator seeds with
  every disk treated as full, and would save a flush for each Fetch. It stays limited to full disks, because handovers wait for proposals and not for checks.
- **Test:** `tests/process/damage/test_small_entries_fill_wal.py`. The test's script served 528,000 fetches, and the WAL stayed at 17 MB.
- **Cost:** no format or message changes. Consumer groups wait while a full disk keeps the ring above that limit; before, they stopped a little later with everything else.
- **Left, as part of [bug 455](bug-455-full-wals-on-full-disks.md):** control replicas do not report a full disk. A control primary that has space therefore
  still writes its periodic entry to full backups.
