# One flush under power cuts, and with a disk for each node

## The questions

On one machine, all nodes share a disk and a page cache, so these stay open:

1. Does [one flush](../design/one-flush.md) lose an acknowledged record, or need an operator, when a machine drops its unsynced writes?
2. Is the shared disk why an append takes 2.3 times the roofline?

Three servers and one client answer both.

## Power cuts

`4104775b` ran on three virtual machines with two cores each. Two generators sent Zipf keys: one single records, the other batches of 60 records of up to 4 KiB,
so that writes were both below and above the 32 KiB up to which the WAL stores a copy. A cut killed the processes without closing their connections, and dropped
unsynced writes. It kept direct writes, and tore no 4 KiB block, so torn sectors remain the simulator's job. The kernel did not reboot: a reboot was the removal of the witness.

| Run | Cuts | Records acknowledged and read back | Result |
|---|---|---|---|
| Format 8, a cut every 5 s | 23 of all nodes, 8 of two, 15 of one | 1,809,378 | No violation, and identical replicas |
| Format 7, disks limited to 1,000 operations a second; after a cut, nodes booted 1.5.0 or this build | 9 of all nodes, 2 of two; 8 boots were cut before they served | 479,795 | The same |

No boot reported damage or lost writes, and no operator was needed. The only warnings were two verdicts that one node's network was slow, which I did not trace.
The longest stall was 3.7 s, of which the generator's request timeout is 2 s.

### Release 1.6.0

`9dc5f210`, which has no batch files, ran at format 8 on three separate virtual machines with four cores each. Three generators sent Zipf keys: single records, batches of 60 (about 125 KB) and
batches of 200 (about 500 KB). In 85 s there were 17 cuts of the same kind: 14 of all nodes and 3 of one. All 1,343,949 acknowledged records were read back without a violation, and the replicas were identical.
No node logged a warning, no operator was needed, and the longest stall was 2.8 s.

## A disk for each node

**This run does not answer the second question.** A round trip between the machines took 1.1 to 1.3 ms through a user-space tunnel that shares the nodes' cores,
and a durable write 0.25 to 0.31 ms, so the roofline was 2.6 ms and the disk a ninth of it. At 7,500 appends/s, in alternating runs of 10 s:

| ms | 1.5.0 | `4104775b` |
|---|---|---|
| p50 | 6.3, 6.8, 4.5 | 4.7, 6.2, 13.6 |
| p99 | 24.8, 30.5, 17.2 | 18.9, 23.6, 97.3 |

The spread between runs exceeds the 0.4 ms that one flush saves. The question needs machines with a real network.
[A longer run](disk-for-each-node.md) compares the release with 1.5.0 and Kafka.
