# Bug 4240: a disk that hung during its replicas' state transfers never failed

- **Found by** an independent test.
- **Symptom:** 70 s after the hang, nothing named the disk, and no transfer had completed on either of the node's disks.
- **Cause:** Only writes of the WAL and the record table have a timeout, and a replica in a transfer makes neither. Its hung job kept one of the shard's four permits.
- **Fix:** While a transfer or repair runs and no such write is pending, the store makes a [test write](../design/read-failures.md) once a second. The disk then fails after `disk_failure_timeout`, which frees the permits.
- **Rejected:** A timeout for each disk job. Background jobs can wait long behind WAL writes on a healthy disk.
- **Cost:** That write. The other disk's transfers still wait until the hung one has failed.
- **Test:** `HungDisk.IsReportedDuringAStateTransfer`.
