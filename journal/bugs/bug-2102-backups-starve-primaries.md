# Bug 2102: on saturated disks, a node's backups starve its primaries

- **Found by** the load of [bug 2101](bug-2101-overload-duplicates.md), after the removal of [batch files](../design/write-once.md). Eight default librdkafka
  producers offer 180 MB/s for 15 s to 24 partitions on three nodes whose disks are limited to 125 MiB/s, which is three times the capacity.
  Three runs stored 12,233, 1,289 and 0 duplicates of 540,000 records.
- **Cause:** A primary admits a request only while `ShardStore::is_backlogged` is false, which allows 4 MiB in the shard's WAL queue, among other limits. A backup stores
  up to 8 MiB for each group without that check. Once a node lags, the other two commit without it, and their entries keep its store backlogged. Its own
  primaries then admit little or nothing until the others' load ends. Reading does pause, but the appends that were already read reach their timeout.
  A Produce that expires is still stored if the primary admits it before its next change of token, and so is its retry.
- **Fix:** Once a primary has waited for the WAL queue for a whole period, the shard's backups defer entries at the same limit for 2 s. The store then resumes
  the group whose last append is the oldest, whether primary or backup. An expired request is also [withdrawn](../design/withdrawn-requests.md), so it is not stored beside its retry.
- **Cost:** A saturated node lags further as a backup.
- **Test:** `SaturatedDisk.EntriesOfOtherPrimariesDoNotStarveAnAppend`.

## Traces

Six more runs used the clients' debug logs. In the last three, the nodes also logged the wait and result of each append. The machine had 32 cores and a load average of 60 to 200.

| Run | Duplicates | Handovers of partitions | Longest round trip, s | Longest wait in a node, s | Errors |
|---|---|---|---|---|---|
| 1 | 0 | 19 | 30 | | `REQUEST_TIMED_OUT` and closed connections, after handovers |
| 2 | 0 | 0 | 34 | | None |
| 3 | 0 | 0 | 34 | | None |
| 4 | 0 | 2 | 35 | 25 | The same, for stale appends after a handover and its return |
| 5 | 7,226 | 0 | 30 | 30.1 | The same, at the request's own timeout |
| 6, with idempotence | 0 | 0 | | 21 | None |

In run 5, node 1 completed no append for 24 s, while the others completed 20 MB/s or more each. Three of its partitions then failed batches with 7,226 records,
exactly the number of duplicates. The batches that failed only through the closed connections caused none. No request reached the client's `socket.timeout.ms` in any run.

## Attempt

A partition that had admitted nothing for `failure_timeout`, and had no entry in progress, filled its pipeline once under the backups' limit (`has_entry_space`).
That ended the timeout in the scenario, and limited the wait in a node to 12 s in three runs. It was rejected:

| Run | Duplicates | Handovers of partitions | Duration, s |
|---|---|---|---|
| 1 | 396 | 195 | 51 |
| 2 | 2,340 | 179 | 51 |
| 3 | 0 | 117 | 45 |

Probably the longer WAL queues made the disks count as stalled, which they do once an entry has waited for `failure_timeout`. Each partition with duplicates had a route whose
`request_hold_timeout` expired. A fix should therefore shorten the backups' share of the queue, and not lengthen the queue: for example, a backup could defer
entries while a primary of its shard waits. That is the fix.
