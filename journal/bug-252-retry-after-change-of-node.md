# Bug 252: a drain duplicates and reorders the records of producers that retry

- **Found by** the `origins` tester.
- **Symptom:** In six drains with about 52,000 records, kafka-python with `retries=10` stored 51 and 54 duplicates and 19 and 12 inversions
  in two runs. Format 6 had none.
- **Cause:** The check of [bug 204](bug-204-two-connections-order.md) refused the first batch of every producer that had moved, and closed the
  connection. kafka-python discards a response that it reads together with the close, and repeats the stored batches of that request. It also
  retries several refused batches in reverse order.
- **Test:** `tests/regressions/test_252_retry_after_change_of_node.py`; `Origins.LaterTimestampAdmitsOnlyBatchThatIsNotForwarded`.

## Fix

1. A batch that was sent to the primary's node is stored if it has a higher timestamp than every record of its client ID that came through
   another node. By the producer's own clock, it is then the later one. A Kafka leader stores such a batch without any check. A forwarded batch,
   which Kafka refuses, still needs the proof by offsets.
2. For a client without a software name, the close waits for 50 ms, and batches are refused meanwhile. The first attempt ended that wait at the
   next request. It left 3 to 6 duplicates in each run with one client ID, and failed half as many sends without retries.

## Measurements

Four producers, each at up to 500 records a second, with metadata refreshes every 0.2 to 0.8 s, through six drains and undrains on an
overloaded machine. A run had 17,000 to 49,000 records. The last column has two runs, and the others one.

| Producers | Client IDs | Format 6 | Format 7 before | Format 7 now |
|---|---|---|---|---|
| kafka-python, `retries=10` | Four | No anomaly | 78 inverted, 8 duplicates | No anomaly |
| kafka-python, `retries=10` | One | No anomaly | 212 inverted, 14 duplicates | 61 and 62 inverted |
| kafka-python, `retries=0` | Four | No anomaly | 168 failed | 0 and 32 failed |
| kafka-python, `retries=0` | One | No anomaly | 314 failed | 282 and 317 failed |
| librdkafka, `retries=0` | Four | 10 inverted | 239 failed | 12 and 33 failed |
| librdkafka, `retries=0` | One | 16 inverted | 3,724 failed | 256 and 690 failed |

## Cost

A producer that sets decreasing timestamps can overtake its own batch, if that one is delayed on its way to the primary's node. An origin takes
20 bytes in an entry instead of 12, and a row 64 instead of 48.

## What remains, and why

Producers that share a client ID are still refused when one of them moves. Two runs look the same to the cluster. In one, a producer sends
to node A, moves to B, and its earlier batches then arrive at A. In the other, those batches are from a second producer. The first run
needs a refusal of all of them, and in the second kafka-python reverses them.

| Design, rejected by reasoning | Why |
|---|---|
| Drain the other node's sockets before a producer's first batch, or compare arrival times | Neither sees a batch on the client's link. |
| Tell producers apart by their address | One producer can reach two nodes from different addresses, and a machine can run several. |
| Apply the timestamps to forwarded batches too | Under load, another producer soon stores a newer record first. It would also expose all producers with their own timestamps. |
| Never move a producer while its node runs | The same happens when a stopped node returns, unless most batches are forwarded for good. |

The check stays, because bug 204 is worse. Without it, a plain drain reordered acknowledged records of a producer that got no error and
never retried, and no setting of that client prevents it. The inversions that remain follow an error, and the client makes them, as
its documentation warns. Its own client ID, or one request in flight, avoids them.
