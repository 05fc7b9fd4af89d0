# Bug 4004: beside a hung disk, a failed or cancelled `node upgrade` blocks the old process (partly open)

- **Found by** an independent test.
- **Symptom:** One of a node's two disks hangs.
  1. If it began to hang after the preflight, the successor hung in its boot. The node was down with the replicas of its other disk, and held the restart permit.
  2. If the successor fails to boot or catch up for another reason, the same outage lasts until the disk recovers. The process is alive, so a supervisor restarts nothing.
  3. If the upgrade is cancelled, the node serves, but ignores SIGTERM until the disk recovers.
- **Cause:** The successor probed the disks only before its preflight, which can be a day before its boot. `SuccessorProcess::wait_for_exit` waits without a limit after SIGKILL,
  and a process with a thread that waits for a hung disk cannot be reaped.
- **Fix of case 1:** The successor probes again directly before its boot.
- **Tried and rejected:** Undoing the fix of [bug 491](bug-491-upgrade-beside-hung-disk.md). The command then failed after 30 s, but 12 s later the old process had neither exited nor closed its listeners.
- **Fix of cases 2 and 3:** The wait after SIGKILL has a limit. A cancelled successor has changed nothing, so after 1 s a thread reaps it. A failed one can keep the lock of the working
  disk, so after 30 s the old process exits with an error. A first attempt returned from `main`, and hung in a destructor that joins the disk's threads.
- **What remains:** In case 2 the node is still down until the disk recovers. A process with a hung thread keeps its descriptors, and so its locks and listeners. Releasing those
  explicitly before the exit was not tried. An older successor that hangs in its boot ends in the same way.
- **Cost:** A takeover of a node with several disks syncs one more temporary file on each while its replicas are closed. A newly hung disk adds `disk_failure_timeout`, which counts toward `--catch-up-timeout`.
- **Test:** `tests/process/upgrades/test_failed_upgrade_beside_hung_disk.py` covers cases 1 and 3, and has an expected failure for case 2.
