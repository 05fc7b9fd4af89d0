# Transactions

**Problem.** Every transactional application failed at InitProducerId. librdkafka speaks only the first version of Kafka's protocol, whose
requests do not name their transaction, so a late one can commit, tear or join the next (KAFKA-17754).

## Where the coordinator lives

| Option | Cost | Result |
|---|---|---|
| A new internal topic | Creation, placement, repair, WAL reserves and a revert each need a second case, and more groups run | Not built |
| The partitions of `__consumer_offsets` | One more table in their snapshot | Chosen. Without transactions the table is empty, and the digest is that of format 7. |

## Opening a participant

| Option | Rounds of a cycle | Result |
|---|---|---|
| The partition asks the coordinator at the first batch, as in Kafka | 5, and a call in the append path | Not built: the Produce pipeline would have to hold and order batches |
| The coordinator commits, and then opens the participant | 7 | Not built |
| Both in parallel, with one monotone update | 5 | Chosen |

The first draft let replicas expire idle rows by log time when they applied a command. A batch that was admitted behind that command would then have had no
row, and stopped the node. The primary now lists the expired rows, and refuses their batches from that moment.

## Late requests

| Option | Result |
|---|---|
| A token in each connection's session, raised by every response | A pipelined pair on an abandoned connection proves itself: the refusal of the first raises the token for the second. |
| The primary remembers whom it has refused | A request that is still inside the cluster after its error, and its delayed retry, look like a proof. |
| Trust a connection that is younger than the transaction | Saves a back-off after a reconnection, but needs a clock that survives a failover. Not built. |
| For batches, only detect a collision of sequences | Free, but a late batch commits if the client sends no other to that partition. |
| A replicated owner, and a proof that the node attaches after it has sent the refusal | Chosen |

The model finds a counterexample for each of five seeded bugs.

At first every abort made the next TxnOffsetCommit prove itself. librdkafka 2.0.2 backs off for 500 ms there, so the transaction after an abort took 510 to 535 ms
instead of about 10 (a development build on a loaded machine). The participant then skipped the proof if the announced commit had arrived. That was wrong
(bug 2970): the late request can be a second commit without an AddOffsetsToTxn, such as the retry after one partition's error. The model had no offsets and no retry on the
same connection. It now has both, and the 500 ms are back. A data partition costs one `retry.backoff.ms` after each abort.

That made KafkaJS fail `sendOffsets` after each abort, because it does not retry `COORDINATOR_LOAD_IN_PROGRESS` there. Clients without a software name
get `UNKNOWN_TOPIC_OR_PARTITION`, which it retries.

The record first kept one committed producer, so a successor's commit made the retry of an earlier one fail (bug 2971). It keeps 16, because each entry holds the whole record.

## Participants that never answer

A sealed partition or a deleted topic without a majority blocked its transactional ID (bug 4972).

| Option | Result |
|---|---|
| Count the marker as delivered | After an undelete, the next update would abort a committed transaction. |
| Keep the decision, and let no request wait for it | Chosen. Refusing such participants in new transactions bounds the stored decisions. |

## The simulator

Of the first 400 seeds with transactions, one failed: `upgrade revert` started before the partitions had reported their blocker, and then waited for ever
with producers refused. The belief that a finalize ends this was wrong (bug 4973): it waited for the blocked partition to convert. It now needs only the floors.

The race itself was open at first, and [has a fourth solution](../bugs/bug-4751-transaction-beside-revert.md). Compaction has none, because its blocker is a topic setting that the control group orders with the revert.

| Option | Result |
|---|---|
| Wait for fresh reports | Narrows the race, but a transaction can still open after the last report. |
| Undo the revert when a blocker appears | The metadata does not distinguish it from the revert of one canary topic, and converted coordinators have dropped their IDs. |
| A replicated first phase, in which each primary refuses new transactions and then reports | Closes it. Not built. |

Seeds with transactions change formats like the others. If a revert has started, they finalize after the faults, as the manual says.

Five mutations were applied together, and each failed the unit test that its patch names. The simulator was not run against them.

## Speed

Only one run of the case `transactions` exists, with a development build on a machine whose load was five times its cores: an append took 7.3 ms and a cycle 50 ms
at the median, a ratio of 6.9 against the target of 6. It says little about a release build, and Kafka was not measured. The cycle has five replicated rounds.
If that is too slow, AddOffsetsToTxn can go first: a participant that stays registered across transactions needs no entry.

## The mirror

At first it kept the offsets of a transactional source only if the topic was compacted. [A marker at the end of the copy](../bugs/bug-5963-failback-behind-marker.md) removed that restriction.
