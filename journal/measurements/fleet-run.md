# Running on separate machines

## Problem

Loopback hides round trips and the cost of TLS at scale, and cannot lose power. The figures and the set-up
are in [fleet-figures.md](fleet-figures.md). Every value here is from one run.

## Checking a history that is too large to copy

Each generator has its own topic and checks its own complete history. Latency histograms merge by
addition, so percentiles stay exact to a bucket. A generator's result is 120 to 175 KB for about 3 million
appends. The cost: no client sees a topic of 1,200 partitions.

## Hitting a view change

A view change takes 10 to 50 ms, which a power switch cannot hit. Each node is instead stopped with SIGSTOP
when its log shows one starting, and loses power afterwards. That interrupted 36 view changes on 25 nodes.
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

## Stalls in the first roll of 60 servers

The affected partitions' p99 was 1,245 ms, although no view change took more than 150 ms. It began when the
control primary moved and every node connected to its successor. TLS handshakes ran on the shard's thread, and
the machines' OpenSSL configuration prefers P-384, which takes 4.5 ms on each side. Producers then left silent
brokers, and their reconnections sustained the stall. Four changes went in together, so the gain of each is
unknown:

- Handshake steps run on worker threads (`82148ab`).
- Nodes keep standby connections to all control nodes (`5f5e28b`).
- The control primary bounds permit polls and broadcasts (`e6a83bd`).
- The generator's producers wait 1 s instead of 200 ms for a former leader (`e9cfd33`). Stock clients wait
  longer still. This one is a change of the workload, and it lengthens the client stall after a power cut.

Two rehearsals followed, whose raw files were lost. 60 servers rolled in 7.3 s with an affected p99 of 83 ms,
a longest stall of 145 ms and no failed append. 250 servers initialized in 1.5 s, and after 199 replicas lost
power, new views formed within 607 ms and the history was clean.

## A quadratic step, found by reading

Each `node upgrade` fetched `cluster.status` from the control primary to choose peers for its preflight, and
all of them chose the lowest node ID of the other build. 600 nodes would have caused 600 answers of 600 entries,
and up to 600 handshakes at one node. Since `c0972c7` a node uses its own metadata and prefers connected peers.
The old code never ran at that size, so the gain is not measured.

## The run on 600 servers

It ran once, with no step repeated. Above 256 machines the test network delays the first packet on an idle link,
so each machine sent one byte every 10 s to the hosts of its partitions.

| Expectation | Result |
|---|---|
| The generator's one producer thread limits the rate. | Wrong. On 12 servers, two threads gave 300,000 against 288,000 appends/s, and a p99 of 197 against 79 ms at 3x. |
| The steady p99 misses twice the roofline because of vrlog. | A bare round trip between loaded servers has a p99 of 23.5 ms, against 6.3 ms when idle; an append needs two and takes 32.5 ms. A node uses 0.32 cores, the rest of its machine 0.90, and the hypervisor steals 0.24. |
| An unpaced roll hurts more than a paced one. | Not at p99: 43 ms for 300 nodes at once, 53 ms for one rack every 3 s. Only the paced one restarted the control primary. |
| The 5 s p99 of unaffected partitions on 60 servers came from the power cut, or from forwarding. | Neither. It began 9 s earlier, on the two partitions of one node that was not being rolled. An unrelated process on that machine overslept by 50 to 100 ms each second. |

## Open: the control primary's machine

The p99.9 of the roll grew from 95 ms on 60 servers to 533 ms on 600. The median stall of an affected partition
was 31 ms, and 9 of 2,795 exceeded 200 ms. Slow seconds recurred on the same four topics. The results do not map
topics to nodes, but the control primary led two partitions, and its machine had no idle time:

| Cores of 2 | vrlog | Whole machine | Stolen |
|---|---|---|---|
| No load | 0.09 | 0.6 to 0.7 | 0.05 |
| Steady | 0.28 | 1.3 | 0.25 |
| Unpaced rollback | 0.4 to 0.7 | 1.3 to 1.5 | 0.35 to 0.5 |

A series of changes costs up to 5,000 sends a second, which is cheap on loopback and expensive in this tunnel.
The control role also moved five times, because the control nodes were in the first five racks and each handed
over to the next one to be rolled. Three remedies are untested, since only a second full-size run could show
their effect: a longer broadcast interval, no data primaries on the control primary, and a handover that
prefers a node that has already been upgraded.

A roll now [moves the role twice](../bugs/bug-415-control-plane-overload.md), and [large-clusters.md](../design/large-clusters.md) has the other remedies.
