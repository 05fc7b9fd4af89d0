# 1.6.0, 1.5.0 and Kafka with a disk for each node

## The question

On one machine, the three nodes share a disk that serves one flush at a time. That charges a system for each flush three times, and charges Kafka without fsync nothing.
What do the commit latency, the batched rate and a roll come to with a disk for each node, for 1.6.0, for 1.5.0, and for Kafka 4.4 with and without fsync?

Four separate virtual machines are the fewest that answer it: three servers and one client. The [earlier attempt](power-cuts.md#a-disk-for-each-node) had two cores
a server, runs of 10 s and no Kafka, and its spread exceeded the effect. This one has four cores a server, and three alternating runs of 30 s.

The same machines then repeat the [power cuts](power-cuts.md) on the release's source, whose write path for large batches has changed since.
