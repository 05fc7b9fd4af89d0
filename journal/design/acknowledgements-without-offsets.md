# Acknowledgements without an offset

## Problem

With idempotent librdkafka at 60,000 records a second under overlapping faults, some delivery reports were
successful and had no offset (defect E12). The first guess was that a connection had answered an error and then a success.

## Measurement

One producer with `linger.ms=1` and `debug=eos,msg,topic` wrote to six partitions on five nodes for 150 s, while up to
three nodes at a time were killed, paused or cut off. The nodes had the append path of 1.2.4.

| librdkafka | Records | Failed requests | Records without an offset | `IMPLICITACK` lines |
|---|---|---|---|---|
| 2.0.2 | 8,999,979 | 109 | 29 | 1, for 29 records |
| 2.14.1, whose log callback slept 20 ms in each error path | 8,999,991 | 100 | 38 | 2 |

No record failed. The rate is far below the reported 0.1%, but one event affects a whole batch, which can have 10,000 records.
The first run's log shows the cause:

| Time, s | Thread | Event |
|---|---|---|
| 39.553 | Broker 1 | Sends sequence 1451180, 29 records. They are stored, and the answer is lost. |
| 43.036 | Broker 5 | Takes over the partition, and waits for that request to end. |
| 43.572 | Broker 1 | Gets `REQUEST_TIMED_OUT`, and will retry. |
| 43.573 | Broker 5 | Sends sequence 1451209, the *next* batch. |
| 43.866 | Broker 5 | Gets its offset, and reports the 29 records as "implicitly acked". They are never sent again. |

`rd_kafka_msgbatch_handle_Produce_result` lowers the count of records in flight before it queues the retry, and
`rd_kafka_toppar_producer_serve` on the new leader's thread takes the queue before it reads that count. This is the race of
case 4 in [producer-sequences.md](producer-sequences.md). `rd_kafka_dr_implicit_ack` then reports the skipped records as
persisted, which is true, and sets no offset.

## Why the server cannot help

The new leader receives the next sequence of a known producer, exactly as if the client had read the earlier answer, and a
Produce response has no field for another batch's offset. Refusing the first batch on every new connection would make the
client retry in order, but also give each producer an error and 100 ms of back-off at each change of leader, rolls included.
Closing the old connection instead of answering takes the same path in the client. The records are stored once and in order.
