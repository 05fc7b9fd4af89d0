# When a partition reports a sequence error

## Problem

OUT_OF_ORDER_SEQUENCE_NUMBER is fatal for librdkafka, and makes other clients start a new epoch, which
defeats deduplication. Kafka's rules send it in four cases where the client did nothing wrong. Each
has a test in `tests/unit/partition/append_test.cpp`.

1. **A deposed primary** sees a gap that its successor has filled. Every batch that is neither next
   nor a committed duplicate therefore waits for a barrier entry. The same wait answers duplicates of
   uncommitted batches, so the primary needs no second window for them: only a count and the next
   sequence.
2. **The second batch of a new producer overtakes the first**, and is accepted because the producer is
   unknown. Always requiring sequence 0 would stall producers that expired, or whose topic was
   recreated. Holding the batch for a while is unsafe for any fixed delay. The partition refuses it
   once and accepts it when it returns, because clients retry their oldest batch first. An expired
   producer pays one back-off.
3. **A full disk** refuses a batch, and has space again for its successor. The primary remembers the
   refusal and gives the successors a retriable error too.
4. **A batch overtakes the retry of its predecessor** after a failover. We had assumed that a client
   never does this. The `rack-loss` benchmark showed librdkafka 2.0.2 doing it on a loaded machine:
   sequences 3192 to 3209 failed on the connection to the killed leader, and 1 ms later the new leader
   answered sequence 3210 with this error, which failed 1,657 appends. librdkafka waits for a
   partition's requests to end before it uses a new leader, but the old leader's thread lowers the count
   before it queues the retry (`rd_kafka_msgbatch_handle_Produce_result`), which is the likely cause. A
   gap is now retriable until it has lasted 30 s. A fixed number of refusals would not cover a thread
   that is descheduled for longer, and refusing for ever would hide a real gap from the clients that
   recover by starting an epoch.

At the limit of 100,000 producers the primary refuses new ones. Evicting the least recent one would
silently store its retry twice.
