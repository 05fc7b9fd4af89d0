# Bug 121: one full disk ends the time to undo a deletion

- **Found by** reading the documented limits, and reproduced by its regression test.
- **Symptom:** `topic undelete` failed after the disk of one of three replicas had been nearly full for a moment.
- **Cause:** Any member with a nearly full disk ended the delay of a purge or of a shorter retention, on every replica.
- **Fix:** A delay ends early only if a partition of the topic has no majority with space, so that appends on those nodes are about
  to fail. Dropping only the replica of the full node was rejected by reasoning: it leaves restorable records on fewer disks than
  acknowledged them.
- **Test:** `tests/process/topics/test_full_disk_ends_undo.py`; `SafeguardTest.FullDiskPurgesADeletedTopic`.
- **Cost:** A single node stays full, and its groups have no spare member, until the delay ends or an operator uses `--purge`.

## A disk that holds none of the topic

- **Found by** an independent test.
- **Cause:** The fix counted nodes, and a node with several disks reports `low_disk_space` for any one of them.
- **Fix:** Such a node also reports the replicas on that disk, under keys of `replica_problems` that 1.4.0 ignores, and only those count.
  A node or a control primary of 1.4.0 still counts the whole node.
- **Test:** `test_nearly_full_disk_purges_only_its_own_topics`.
- **Cost:** One report of about 25 bytes for each replica on a disk that becomes nearly full.

## Users and ACLs

No document promises an undo here, only that `user delete` prints the rights. Two things can be lost.

| What | Result |
|---|---|
| The rights | The response had the only copy, so a timeout lost them. The control primary now logs each grant that it removes, also for DeleteAcls, with the fields that `user.grant` takes (`test_log_has_the_grants_of_a_deleted_user`). |
| The verifiers | `user set` with the clients' password derives equivalent ones. No response or log may hold a verifier. |

An undo in one step needs a request that means "restore". Every existing one has a promised meaning that excludes it: a user that `user set`,
AlterUserScramCredentials or CreateAcls creates has no other rights, so none may revive those of a deleted user. A delay is excluded too, because a
deletion closes the user's connections and a revocation applies to open ones. Only a new command could close this.

## What remains

With a majority of full disks, the space holds either the deleted records or new appends. The guarantees say that a deletion and retention work on a full
disk, and a Kafka client cannot purge or force, so the delay must end there. It ends somewhat earlier, at twice the free space, so that no append fails
(`test_nearly_full_disk_ends_the_delays_before_appends_fail`). That margin is a choice: waiting for a full disk would keep the records for one more
320 MiB of appends, and then fail producers. The primary of an older release deletes at once, which no later release can change.

A build that never ends a delay early was tried. It kept the deleted topic on two full disks, but `test_full_disks_allow_boot_reads_and_retention`
got no append through within 60 s of a shorter retention. It was discarded, because it trades the undo of a requested deletion for an outage of live topics.
