# Fetch, and the memory of client connections

## Problem

One Fetch names many partitions, on any shard or node. A partition without a primary must not delay the others, and
no number of consumers may exhaust memory, whether they wait, replay or stop reading.

## Options for Fetch

These were compared by reasoning; only the last was built.

1. **One waiting read for each partition.** Every read can return a full batch at once, so memory is unbounded, or each
   idle consumer must reserve a whole response.
2. **Split the response size evenly.** One busy partition among a thousand gets a thousandth.
3. **Ask for offsets first** (chosen). That takes no memory. Partitions with records are then read against a reservation,
   and the others register a wait. It costs one more hop before a read, and none for a record that ends a wait.

Waits are not cancelled: the connection's next Fetch replaces them.

## Measurements

`make bench`, cases `connections` and `stalled`, two shards a node, one run each at load averages of 50 to 130 on 32 vCPUs.
The file limit was 20,000 and could not be raised, so the 40,000 connections went to three nodes.

| | First version | With `TCP_NOTSENT_LOWAT` of 256 KiB |
|---|---|---|
| Resident memory of an idle connection | 1.04 KiB | 1.04 KiB |
| All reconnect, and get ApiVersions and Metadata | 1.8 s | 1.7 s |
| 1,000 stalled consumers: growth of the node | 336 MiB | 353 MiB |
| The same: TCP memory of the machine (`/proc/net/sockstat`) | 4.0 GiB | 0.41 GiB |
| The same: longest Fetch of a consumer that reads | 4.0 s | 4.5 s |

The wrong assumption was that bounding the process bounds a stalled consumer. Each socket's send buffer grew to 4 MiB, from
the memory that replication connections use too. The effect of the option on replay throughput was not measured.

A reading consumer still waits while 1,000 others fill the output budget, until they are closed after 5 s.

Input had a similar gap: a connection is paused only after a read, and a read was 256 KiB. It is now 16 KiB while the
input budget is exhausted.

Commit `363f846` measured 0.21 s for the reading consumer's longest Fetch. Release 1.2.2 measures 4.5 s, and so did
`ef7d0d6`, before its changes to reads and sends. The cause of the difference was not isolated.
