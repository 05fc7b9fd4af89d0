# Default clients beside Apache Kafka

The goal was that no default client gets more errors, duplicates or inversions from vrlog than from Apache Kafka for the same event. A model that had
not written [the rule](../design/order-without-idempotence.md) measured it on an optimized build of `effe891c`, and on Apache Kafka 4.4.0.

## Result

vrlog had fewer in most cells, and lost no acknowledged record of 504,000. Java had no anomaly on either. The goal is missed in these cells:

| Client and event | vrlog | Kafka |
|---|---|---|
| kafka-python 2.0.2, shared client ID, drain: failed records | 11/6/7 | 6/7/4 in a controlled shutdown |
| kafka-python 2.0.2, crash: failed records, shared and with refreshes | 9/8/5 and 6/7/3 | 6/219/5 and 6/5/5 |
| kafka-python 2.3.0: duplicates, summed over all rows | 2 at SIGTERM, 3 in crashes | 0 |
| sarama, crash: duplicates, summed over all rows | 7, all in one run | 0 |
| librdkafka 2.0.2 with refreshes, crash: duplicates | 1/6/0 | 3/2/1 |

The differences in the first two rows and the last are within the spread of the runs. kafka-python and sarama default to `acks=1`. With it Kafka loses acknowledged records in
most of these events, while vrlog stores a record before it answers, so a retry after a lost response repeats it. The duplicates at SIGTERM were not traced.

**A drain's errors can come minutes later.** In one further run, a node stayed drained for 313 s. Both lone kafka-python 2.0.2 producers with default settings had no error until
their periodic metadata refresh, 295 s after the drain, and then failed 7 and 6 records. The two of 2.3.0 had 1 and 2 inversions in that run. The zeros of the "lone" rows
under "drain" and "undrain" therefore mean only that the run ended before the refresh; the "refresh" rows show what it costs.

## Method

- Three nodes on loopback, and one topic of six partitions with three replicas for each row. All rows ran at once. vrlog had default settings but `wal_size = "64MiB"`.
- Kafka ran in KRaft mode with combined roles, `min.insync.replicas=2` and `leader.imbalance.check.interval.seconds=5`. It has no drain, so compare that with its SIGTERM.
- Each producer sent up to 100 records a second with 60 keys. Only the client ID was set, one for each topic. sarama also had `Version` 2.1 and returned its successes.
  Only Java defaults to idempotence. librdkafka 2.16.0 was an unoptimized build.
- "lone" is one producer. "shared" adds a second with the same client ID 3 s after the event. "refresh" is one producer that refreshes its metadata every 2 s instead of every 5 or 10 minutes.
- After 5 s, a node was drained, stopped or killed, and 16 s later it was undrained or started. The run ended 8 s after it led its partitions again. The three runs of a cell each chose another node.
- A record counts for the return if it was sent after the undrain or the start, and otherwise for the event. A consumer then read every partition.

| Letter | Counts the records that |
|---|---|
| F | failed in the application |
| D | are a further copy of a stored record |
| I | were first stored behind a later record of their producer in their partition |
| L | were acknowledged, and are not stored |
| U | had no result 40 s after the run |

Each cell has three runs. 0 means none of the five in any run.

**The load favours vrlog.** The machine's load average was 77 to 178 on 32 cores, and Kafka's JVMs ran with `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC`. Its librdkafka producers
had a backlog, which probably inflates their I and U. The two series overlapped in time, but did not alternate. A first run of Kafka was discarded because records that were sent before the event were inverted, and the
others first appended one record to each partition. That did not remove those inversions, which count for the event. kafka-go was not measured.

## Counts

### Drain and controlled shutdown

| Client | Producers | vrlog, drain | vrlog, SIGTERM | Kafka, SIGTERM |
|---|---|---|---|---|
| librdkafka 2.0.2 | lone | 0 | 0 | D 4/0/3, I 1202/574/546 |
| librdkafka 2.0.2 | shared | 0 | 0 | D 4/0/4, I 788/865/502 |
| librdkafka 2.0.2 | refresh | 0 | 0 | D 364/0/2, I 394/703/94 |
| librdkafka 2.16.0 | lone | 0 | 0 | D 4/0/2, I 958/496/878 |
| librdkafka 2.16.0 | shared | 0 | 0 | D 4/0/3, I 254/736/977 |
| librdkafka 2.16.0 | refresh | 0 | 0 | D 4/0/0, I 46/464/594 |
| kafka-python 2.0.2 | lone | 0 | F 7/5/4 | F 20/3/8, L 4/0/4 |
| kafka-python 2.0.2 | shared | F 11/6/7 | F 7/4/5 | F 6/7/4, L 2/2/5 |
| kafka-python 2.0.2 | refresh | F 9/5/4 | F 5/6/4 | F 12/5/7, L 1/0/5 |
| kafka-python 2.3.0 | lone | 0 | D 0/1/0, I 0/1/1 | I 1/0/2, L 7/2/1 |
| kafka-python 2.3.0 | shared | I 1/1/1 | I 0/0/1 | I 7/2/0, L 7/1/2 |
| kafka-python 2.3.0 | refresh | 0 | D 0/1/0, I 0/0/1 | I 8/1/4, L 6/1/1 |
| sarama 1.22.1 | lone | 0 | 0 | L 7/0/3 |
| sarama 1.22.1 | shared | 0 | 0 | L 8/0/3 |
| sarama 1.22.1 | refresh | 0 | 0 | F 11/0/0, L 15/0/5 |
| Java 4.4.0 | lone | 0 | 0 | 0 |
| Java 4.4.0 | shared | 0 | 0 | 0 |
| Java 4.4.0 | refresh | 0 | 0 | 0 |

### Crash

| Client | Producers | vrlog, SIGKILL | Kafka, SIGKILL |
|---|---|---|---|
| librdkafka 2.0.2 | lone | D 0/1/0 | D 5/4/0, I 0/351/835 |
| librdkafka 2.0.2 | shared | D 0/4/0 | D 3/4/0, I 156/585/703 |
| librdkafka 2.0.2 | refresh | D 1/6/0 | D 3/2/1, I 1006/746/754 |
| librdkafka 2.16.0 | lone | D 0/3/0 | D 5/4/0, I 0/0/649 |
| librdkafka 2.16.0 | shared | D 0/5/0 | D 5/3/0, I 413/387/1112 |
| librdkafka 2.16.0 | refresh | D 1/3/0 | D 4/0/0, I 0/0/583 |
| kafka-python 2.0.2 | lone | F 9/9/3 | F 6/109/106, L 3/0/2 |
| kafka-python 2.0.2 | shared | F 9/8/5 | F 6/219/5, L 1/0/4 |
| kafka-python 2.0.2 | refresh | F 6/7/3 | F 6/5/5, L 5/0/1 |
| kafka-python 2.3.0 | lone | I 1/0/0 | I 7/3/3, L 2/0/3 |
| kafka-python 2.3.0 | shared | D 0/3/0, I 2/1/0 | I 6/3/3, L 4/0/3 |
| kafka-python 2.3.0 | refresh | I 1/1/1 | I 2/4/4, L 3/3/0 |
| sarama 1.22.1 | lone | D 0/3/0 | F 236/214/249, L 6/1/3 |
| sarama 1.22.1 | shared | D 0/3/0 | F 215/320/487, L 4/1/1 |
| sarama 1.22.1 | refresh | F 0/3/0, D 0/1/0 | F 138/295/200, L 5/1/0 |
| Java 4.4.0 | lone | 0 | 0 |
| Java 4.4.0 | shared | 0 | 0 |
| Java 4.4.0 | refresh | 0 | 0 |

### The primary's return

| Client | Producers | vrlog, undrain | vrlog, after SIGTERM | vrlog, after SIGKILL | Kafka, after SIGTERM | Kafka, after SIGKILL |
|---|---|---|---|---|---|---|
| librdkafka 2.0.2 | lone | 0 | 0 | 0 | I 912/469/783 | I 0/477/976 |
| librdkafka 2.0.2 | shared | 0 | 0 | 0 | I 637/575/676, U 1325/0/1535 | I 0/1155/1339, U 0/1/0 |
| librdkafka 2.0.2 | refresh | 0 | 0 | 0 | I 371/525/0 | I 495/914/908 |
| librdkafka 2.16.0 | lone | 0 | 0 | 0 | I 877/431/841, U 0/0/315 | I 0/0/935 |
| librdkafka 2.16.0 | shared | 0 | 0 | 0 | I 849/938/1490, U 374/0/1009 | I 918/975/1959 |
| librdkafka 2.16.0 | refresh | 0 | 0 | 0 | I 6/335/670, U 0/0/634 | I 0/0/784 |
| kafka-python 2.0.2 | lone | 0 | 0 | 0 | F 39/46/49, L 1/1/3 | F 7/47/81, L 1/2/1 |
| kafka-python 2.0.2 | shared | 0 | 0 | 0 | F 43/114/72, L 2/0/0 | F 67/59/239, L 7/2/0 |
| kafka-python 2.0.2 | refresh | F 3/2/2 | 0 | 0 | F 23/58/38 | F 15/23/111, L 3/2/3 |
| kafka-python 2.3.0 | lone | 0 | 0 | 0 | I 14/2/5, L 0/0/1 | I 3/4/4, L 2/1/1 |
| kafka-python 2.3.0 | shared | 0 | 0 | 0 | I 9/14/10 | I 9/11/11, L 1/2/7 |
| kafka-python 2.3.0 | refresh | 0 | 0 | 0 | I 5/7/8 | I 1/19/6, L 0/3/1 |
| sarama 1.22.1 | lone | 0 | 0 | 0 | F 3/1/14, L 1/1/3 | F 1/4/55, L 4/2/0 |
| sarama 1.22.1 | shared | 0 | 0 | 0 | F 47/13/10, L 5/3/0 | F 18/21/248, L 2/7/6 |
| sarama 1.22.1 | refresh | 0 | 0 | 0 | F 20/4/8, L 0/2/0 | F 0/28/38, L 1/3/0 |
| Java 4.4.0 | lone | 0 | 0 | 0 | 0 | 0 |
| Java 4.4.0 | shared | 0 | 0 | 0 | 0 | 0 |
| Java 4.4.0 | refresh | 0 | 0 | 0 | 0 | 0 |

## Through a release cycle

The same producers and idempotent librdkafka 2.0.2 ran once through a roll from 1.5.0, a finalize to format 8, a revert to 7 and a rollback to 1.5.0. Both producers of a
"shared" row ran throughout. None of 147,921 records failed, or was lost, duplicated or inverted, and `cluster verify` passed. The records were read after the rollback.
