# Which log a full write buffer writes

## Problem

Checkpoints [carry](checkpoint-log.md) the batches of slow partitions, which stay in the write buffer until it is three quarters full. The log that had waited longest was then written. Under uneven
traffic that is a nearly idle one, so hundreds of writes freed what one could have. Each also cost a second job: the next checkpoint cannot carry batches that follow unsynced ones, so it
wrote those few and synced. [dense-topic.md](../measurements/dense-topic.md#why-the-last-were-last) has the effect on appends.

## Options

A log with rate r that writes at size s makes r / s writes a second, and holds s / 2 on average.

| Order | Write size | Outcome |
|---|---|---|
| Longest wait | Proportional to r | Every active log writes once in each period. |
| Largest size | Equal | Not built. Once the slow logs have filled the buffer, the busy ones write as often as all did before. |
| Largest product of size and wait | Proportional to the square root of r | Chosen. It minimizes the sum of r / s for a given sum of s. |

Sizes count in nine powers of two, with one list for each, so an append costs one comparison and a choice reads nine lists. Under even traffic the order is nearly the former one.
A shard that carries no records keeps the former order.

The first write after a checkpoint that has carried batches also syncs. The log's next checkpoint then carries again. A busy log is never carried, so it syncs as rarely as before.

## Measurements

`dense-native` for 56 s, one run each on a shared machine. The two changes ran together. The jobs without a sync show the first, and the syncs of existing files the second.

| Four nodes together | Before | After |
|---|---|---|
| Segment jobs | 66,039 | 22,394 |
| Those that create a file; their median size | 28,430; 0.7 KB | 8,949; 6.9 KB |
| Syncs of existing files; their median size | 25,590; 0.3 KB | 3,908; 20 KB |
| Most jobs a second on a node, over 2 s | 882 | 142 |
| Cores of the threads that write segments | 0.45 | 0.23 |
| The producers' worst p99 of 2 s, outside stalls of the whole device, ms | 81 | 28 |
| Peak resident memory of a node, MiB | 514 | 502 |

The cost is 16 bytes for each replica. More checkpoints carry records, 84% instead of 60%, so the checkpoint log holds more of them. The write buffer still bounds those.

## A backlog

Above `write_buffer_size`, a log with unwritten batches applies no entries. It resumed only after a write of its own, so a backlog made every log due. The replay after a boot fills the buffer,
and a node with 10,000 replicas then wrote thousands of tiny files, while a paused primary [waited for seconds](../measurements/dense-rolls.md).

A background job now resumes the paused logs, in order, as soon as the buffer is below its limit. The busy logs hold the excess and are due anyway. While the backlog lasts, each write makes one
waiting log due, so busy logs that keep the buffer full cannot starve a slow one. In the unit test with 100 waiting logs, a short backlog starts 4 writes instead of 100. Its effect on a restart was not timed alone.
It costs about 50 bytes for each replica.
