# Bug 455: the WALs still deadlock if the disks are full too

- **Found by** an independent test.
- **Symptom:** the trigger of 421 on five nodes whose disks filled during the outage, or had 40 MiB available. The control group had no
  quorum, other topics served no reads, and `topic delete --purge` failed, also after a restart.
- **Cause:** backups stored entries until their rings were full. Without disk space, neither an overflow file nor a checkpoint frees a ring,
  and every vote and control entry waited behind the queued entries.
- **Fix:** partial. While the disk could not take what the ring holds, partitions accept their peers' entries only up to five eighths of the
  ring. The control group, coordinators and entries of up to 1 KiB have the rest. An overflow that cannot finish does not start, and on a
  full disk no entry is rewritten behind an applied one that holds the tail. The first attempt limited only the unapplied entries, and both
  cases still failed: a committed entry that cannot reach its segment holds the ring too. The second failed the test in 2 of 10 runs: above
  three eighths of unapplied entries no group proposed, so no topic could be deleted. The control group, and every group on a full disk, now
  have only the limit on their own share; 48 of 48 runs then passed (`ControlGroupDoesNotWaitForAnOverflow`). **Open:** after a view change,
  the partitions whose entries do not fit serve no reads until space is freed. By reading, a ring that was full before its disk, or that
  fills with exempt entries behind such a committed one, still stops its shard until space is added.
- **Later:** [bug 467](bug-467-small-entries-fill-wal.md) limits the exempt entries of reads and coordinators. A reserve in proportion to `wal_size` was
  rejected by arithmetic, and not built: a node must store the uncommitted entries of all its primaries' rings, which its own ring does not bound. In the
  expected failure those are at least 55 MB, against five eighths of a 32 MiB ring and 32 MiB of such a reserve. Any program can also take a released reserve.
- **Test:** `tests/process/disks/test_full_wals_on_full_disks.py`.
- **Cost:** on a disk with less available space than its rings hold, a backup can defer an entry until a checkpoint or an overflow, which
  lowers the throughput. This was not measured. In the test's two cases, the control quorum was back within 24 s of the script's start.
