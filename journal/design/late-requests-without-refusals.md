# Late requests without routine refusals

## Problem

`ConnectionFence` refused the first request for each participant after an abort. Kafka sends retriable errors only after a failure, and five stock clients mishandled
the routine one (bugs 2209 and 4216 to 4220). No late request may end, tear or join another transaction, and no new format was available.

## Options

| Option | Result |
|---|---|
| Keep the fence's connection at an abort | Bug 2970. `BUG_ABORT_KEEPS_CONNECTION` has the counterexample. |
| Admit librdkafka's first batch provisionally, and retract it if its sequence arrives again | Rejected by reading. It assumes that a client reuses an abandoned sequence, but after the application's `purge()` librdkafka skips it. A late batch then fills the gap, and looks like an acknowledged one before a reconnection. Refusing both would let a failover abort transactions. A primary of 1.6.0 would also commit such batches. |
| Close librdkafka's data connections at an abort | Not built: every node would have to close them before the response. |
| **Make librdkafka take the next epoch** | Chosen. From 2.0 it does so after `UNKNOWN_PRODUCER_ID` for an abort, and reports success. The epoch excludes late requests without any assumption. Eight producers ran about 2,200 transactions each in 30 s; before, they blocked after about 400. franz-go returns that error to the application. |
| Prove a batch by the time of its registration's response, and the fence's age | Rejected by calculation. The marker precedes that response by a millisecond, which the margin for clock rates exceeds after 8 ms. |
| **Read the fence's version before that response** | Chosen for KafkaJS and kafka-python. It needs no clock, and is the old refusal without the error. It needs one connection for both requests. FindCoordinator arranges that for kafka-python ([bug 4249](../bugs/bug-4249-failed-link-stalls-kafka-python.md)). For KafkaJS that was undone ([bug 4248](../bugs/bug-4248-kafkajs-commits-fail-in-mixed-cluster.md)). |
| Resubmit a refused batch in the node | Rejected: it must keep the order of pipelined batches, and cannot make a request atomic. |
| **Probe before a request's batches are submitted** | Chosen. The whole request can be refused, and a leader hint can be encoded. franz-go's transaction of 12 partitions after an abort fell from 45 s to 1.1 s. |
| **Ages, for repetitions and handshakes** | Chosen where the intervals are long: franz-go's other partitions, and InitProducerId. |

## Checks

`spec/transactions.pml` has proofs by a registration and by a handshake (57,052 states; 82,139 for offsets), and a counterexample for a handshake that the client does not await.
It has no clocks and one epoch, so ages and the renewal have only unit tests. Release 1.6.0 answers the probes without an effect, by reading; it reports no age, which leaves the refusal.

The clients that ran: librdkafka 2.0.2 and 2.14.1, KafkaJS 2.2.4, kafka-python 2.3.0 and 3.0.13, aiokafka 0.15.0, franz-go 1.22.5, and sarama 1.45.2 and 1.46.0.
KafkaJS still retries its first offsets after an abort, for 300 ms, if its group has another coordinator.
