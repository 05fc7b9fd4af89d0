# Showing who causes the load

No node knew the load of a topic, user or client, and lag needed a Kafka client. The view has to stay cheap at 1,000 nodes, 10,000
partitions and 40,000 clients, and has to work in a roll, before any finalize.

## Counting

Each event loop counts acknowledged and fetched batches, and shard 0 takes its tables every 2 s. Partitions and users are bounded by
the metadata. Client IDs are not, so they share 1,024 slots in sets of 8, with Space-Saving eviction by bytes. An evicted client loses
its counts, so eviction never inflates a rate. A table that stops admitting when full would miss a heavy client that starts late, and
counters in each connection would need a scan of 40,000 connections. Neither was built.

| Microbenchmark, -O2, loaded machine | CPU time for a batch, with the comparison of its client ID |
|---|---|
| 24 clients and partitions | 42 ns |
| 40,000 clients and 10,000 partitions on one loop, at random | 163 ns |

An append counts for the latest client ID of its connection. That is wrong only where one connection pipelines requests with different
IDs, as a proxy might.

## Gathering

| Option | Assessment |
|---|---|
| Tables in every heartbeat | Not built. It needs format 5, and loads the control primary while nobody watches. |
| The command calls every admin port | Not built. The status page cannot do that. |
| A survey on demand, through the square root of the nodes as relays (chosen) | It reuses `AdminRequest`, so it works in every format and without a quorum. A node connects to about 32 of 1,000. The nodes of a failed relay are asked directly. |

The first version merged replies on shard 0. With 32 full replies of 22 KB, the worst case of 1,000 nodes, that takes 44 ms of CPU time, so
it now runs on a worker thread. No cluster above 30 nodes was surveyed.

## Lag

Each coordinator measures its own groups from a frozen copy of its state, on a worker thread. It asks for offsets with empty fetches,
256 at a time. With 3 unoptimized nodes, 625 topics and one group on 10,000 partitions, `vrlog top` took 0.3 to 0.5 s and gave the exact
lag. A scrape had 2,172 series, and its 501 record counters added up to the 60,000 records.

## Racks

A rack operation is one control operation, not a loop in the command. The guards then see the cluster without the whole rack, and no
replica moves to a node that is about to leave. The command polls with the node IDs of its first response, so that it does not remove
a replacement that joins under the same rack name.
