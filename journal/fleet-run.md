# Running on separate machines

## Problem

Loopback hides round trips and the cost of TLS at scale, and cannot lose power. The figures and the set-up
are in [docs/fleet.md](../docs/fleet.md). Every value here is from one run.

## Checking a history that is too large to copy

Each generator has its own topic and checks its own complete history. Latency histograms merge by
addition, so percentiles stay exact to a bucket. A generator's result is 120 to 175 KB for about 3 million
appends. The cost: no client sees a topic of 1,200 partitions.

## Hitting a view change

A view change takes 10 to 50 ms, which a power switch cannot hit. Each node is instead stopped with SIGSTOP
when its log shows one starting, and loses power afterwards. That interrupted 16 view changes on 12 nodes.
Peers get no connection reset, so they wait for the 500 ms timeout.

## The first roll measured the generator

12 servers at 30,000 appends/s. The steady p99 was 34 ms on two cores and 111 ms on one.

| Roll of all nodes | Two cores: p99, longest stall, retries | One core |
|---|---|---|
| At once | 2,621 ms, 2,556 ms, 115 | 3,506 ms, 2,228 ms, 584 |
| At once; producers share SCRAM keys and keep metadata for 5 min | 84 ms, 105 ms, 0 | 2,458 ms, 2,327 ms, 895 |
| The same, one rack every 4 s | 72 ms, 193 ms, 0 | 393 ms, 655 ms, 243 |

The logs showed short view changes while op numbers stood still, so clients were not sending. 400 producers
on one thread had followed each handover, and each ran PBKDF2. The two changes were not measured apart, and
the last two rows had a slightly newer build, without a frontend thread on one core. One core has no room
for a successor's boot, so the later runs used two.

## `cluster init` failed at 60 nodes

A node without a cluster opened a new connection to every seed every 100 ms, without waiting for the last.
With TLS, a seed's shard used 90% to 96% of a core and held about 900 connections, and handshakes exceeded
their 2 s timeout. Twelve nodes had only delayed `init`, to 6.7 s on one core. The run started the seeds
first. The remedy is one query in flight for each seed, over the connection that already exists.

## Open: stalls in the roll of 60 servers

The fleet's one-second p99 rose from 60 ms to more than 1 s for six seconds, although no view change took
more than 150 ms. It began when the control primary moved, and most nodes needed 400 to 500 ms for a new
session. Producers then left silent brokers and reconnected. The hypothesis is that TLS handshakes, which
are not limited in an iteration of the event loop, delay the shard's appends, and that the reconnections
sustain this. It is untested, and the first handover of that roll did no harm. If it holds, 600 nodes make
it ten times worse; running one handshake step in an iteration is the next experiment.

## Runs without a result

A second run with 16 replicas a node was to measure a control failover, bursts of clients, a rebalance
and a power cut of about 190 replicas. It ended before the power cut, and its histories were not collected.
Only the commands' own output remains, all at 150,000 appends/s:

| Operation | Outcome |
|---|---|
| 4,004 new clients at once (TLS, SCRAM, Metadata) | All answered within 2.5 s. |
| 40,012 | About half lost their connection. The others took 9 to 12 s in Python clients, so the 10 s `authentication_timeout` is the likely cause. |
| Decommission of 5 nodes; rebalance onto 5 empty ones | About 2 s; about 5 s |
