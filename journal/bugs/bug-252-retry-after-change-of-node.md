# Bug 252: a drain duplicates and reorders the records of producers that retry

- **Found by** an independent test.
- **Symptom:** In six drains with about 52,000 records, kafka-python with `retries=10` stored 51 and 54 duplicates and 19 and 12 inversions
  in two runs. Format 6 had none.
- **Cause:** The check of [bug 204](bug-204-two-connections-order.md) refused the first batch of every producer that had moved, and closed the
  connection. kafka-python discards a response that it reads together with the close, and repeats the stored batches of that request. It also
  retries several refused batches in reverse order.
- **Test:** `tests/process/producers/test_retry_after_change_of_node.py`. Its cases with five requests in flight are expected failures.

## Fix

It is partial, and removes the duplicates. For a client without a software name, the close waits for 50 ms, and batches are refused meanwhile.
The first attempt ended that wait at the next request. It left 3 to 6 duplicates in each run with one client ID, and failed half as many sends without retries.

## Timestamps

Two rules tried to admit the first batch of a producer that has moved to the primary's node.

| Rule | Result |
|---|---|
| Higher: the batch has a higher timestamp than every record of its client ID that came through another node. | Commit 926974b1, undone. An application can set any timestamp, such as the time of an event. A delayed batch was then stored behind a later one with a lower timestamp, without an error. |
| Bounded: the timestamp is also above the primary's clock when those records were stored, and not above its clock now. | Built, and not committed. It refuses event times in the past and the far future. It stores a delayed batch whose timestamp is ahead by less than the delay, as from a device with a fast clock, and so fails `test_later_batch_with_lower_timestamp_does_not_overtake[0]`. |

Nothing in a batch proves that its timestamp is the time of its sending, so the partition refuses and reads no timestamp.

## Measurements

Four producers, each at up to 500 records a second, with metadata refreshes every 0.2 to 0.8 s, through six drains and undrains on an
overloaded machine. A run had 17,000 to 49,000 records. The last column has two runs, and the others one.

| Producers | Client IDs | Format 6 | Refusal, first close delay | Higher |
|---|---|---|---|---|
| kafka-python, `retries=10` | Four | No anomaly | 78 inverted, 8 duplicates | No anomaly |
| kafka-python, `retries=10` | One | No anomaly | 212 inverted, 14 duplicates | 61 and 62 inverted |
| kafka-python, `retries=0` | Four | No anomaly | 168 failed | 0 and 32 failed |
| kafka-python, `retries=0` | One | No anomaly | 314 failed | 282 and 317 failed |
| librdkafka, `retries=0` | Four | 10 inverted | 239 failed | 12 and 33 failed |
| librdkafka, `retries=0` | One | 16 inverted | 3,724 failed | 256 and 690 failed |

A second series compared the rules with the final close delay. It had the same producers and drains on one partition, and 14,000 to 48,000 records
in a run. Each number is one run. No run lost or duplicated a record.

| Producers | Client IDs | Counted | Higher | Bounded | Refusal (chosen) |
|---|---|---|---|---|---|
| kafka-python, `retries=10` | Four | Inverted | 0 | 1 | 59, 88, 71 |
| kafka-python, `retries=10` | One | Inverted | 69 | 36 | 43 |
| librdkafka, `retries=1000` | Four | Inverted | 1, 0, 0 | 3 | 0 in five runs |
| librdkafka, `retries=1000` | One | Inverted | 6, 0, 0 | 0 | 0 in three runs |
| kafka-python, `retries=0` | Four | Failed | 0 | 68 | 570 |
| kafka-python, `retries=0` | One | Failed | 251 | 307 | 486 |
| librdkafka, `retries=0` | Four | Failed | 0 | 23 | 136 |
| librdkafka, `retries=0` | One | Failed | 144 | 144 | 6,048 |

No run without retries had an inversion, and none with retries had a failure. A primary that refuses a direct batch also refuses the client's
forwarded ones. Leaving that out did not help kafka-python (103 and 78 inverted).

## Cost

A producer that moves gets an error also if it has its own client ID, and bugs [463](bug-463-many-client-ids.md) and
[523](bug-523-first-batch-for-idle-partition.md) apply at the primary's node too.

## What remains, and why

Two runs look the same to the cluster. In one, a producer moves from node A to B, and its next batch arrives at B. In the other, that batch
was delayed, and the producer has meanwhile moved from B to A. The second run needs a refusal, and in the first kafka-python reverses the
refused batches. Two producers that share a client ID look the same too.

| Design, rejected by reasoning | Why |
|---|---|
| Drain the other node's sockets before a producer's first batch, or compare arrival times | Neither sees a batch on the client's link. |
| Tell producers apart by their address | One producer can reach two nodes from different addresses, and a machine can run several. |
| Apply the timestamps to forwarded batches too | Under load, another producer soon stores a newer record first. It would also expose all producers with their own timestamps. |
| Never move a producer while its node runs | The same happens when a stopped node returns, unless most batches are forwarded for good. |

The check stays, because bug 204 is worse. Without it, a plain drain reordered acknowledged records of a producer that got no error and
never retried, and no setting of that client prevents it. The inversions that remain follow an error, and the client makes them, as
its documentation warns. One request in flight avoids them.

## Release 1.6.0

[The redesign](../design/order-without-idempotence.md) makes each refusal cheaper and ends those between producers of one client ID. The
refusal of a move remains, and so does kafka-python's reversal of the batches that it retries, which Apache Kafka shows too.

## Failures minutes after a drain

kafka-python producers with their own client IDs and default settings failed 6 or 7 records about 295 s after a drain. That is this bug: such a producer stays with
the drained node until `metadata_max_age_ms` has passed, and its first batch on each connection that was already open is then refused. One producer sent about 60 records a
second to six partitions, and the drain came after 2 s. Each row is one run.

| Format | Drain | `metadata_max_age_ms` | Failed records |
|---|---|---|---|
| 8 | Yes | 8,000 | 4, at 8.2 s |
| 8 | Yes | 14,000 | 5, at 14.1 s |
| 8 | No | 8,000 | 0 |
| 6, which lacks the check | Yes | 8,000 | 0 |

## Restoring the order of the retries

A retry has the bytes of the refused batch, so a server can recognize it. A Python mock refused three batches in flight of kafka-python 2.0.2, and then either stored what came, or held every
batch until the retries had arrived in their original order, for at most 1 s. Each row is three runs of 12 records.

| Server | `retries` | Inverted | Failed | Duration |
|---|---|---|---|---|
| Stores at once | 10 | 2 | 0 | 0.37 to 0.44 s |
| Holds and sorts | 10 | 0 | 0 | 0.39 to 0.42 s |
| Stores at once | 0 | 0 | 3 | 0.37 to 0.39 s |
| Holds and sorts | 0 | 0 | 3 | 1.12 s |

It works there, on one connection that stays open. It is not built into vrlog, where three things differ. Retries usually go to another node, so the primary would need the list, which includes
batches that only their node has refused. After a close, the batches that were still on the link are in no list. And the default is `retries=0`, so the wait would stall every
producer with that client ID for its whole timeout after each refusal.
