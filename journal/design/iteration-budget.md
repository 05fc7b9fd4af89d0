# One budget for the work over all groups

Unless stated, every figure is one run on a 32-vCPU guest with a load average of 90 to 200 from compilers, on tmpfs. A shard is two to three
times slower there than on an idle guest, and the profiler adds to that. CPU times compare designs. The latencies of those runs were
useless: with no event, the p99 was 9 ms in one and 124 ms in another. [dense-nodes.md](../measurements/dense-nodes.md) has the benchmark.

## Problem

With 10,000 replicas on a node, an upgrade stalled librdkafka for 118 ms, and iterations took up to 262 ms. Each loop over groups had a
batch size of its own or none, and nothing limited their sum, or what a peer's messages caused.

`perf` sampled each thread's stack every 200 us of CPU time, and recorded each `epoll_wait`, which divides the samples into iterations. The load was
that of `dense-roll`, after 15 to 18 s of it.

| Work in one iteration | Before, ms | Change | After, ms |
|---|---|---|---|
| A successor's replay, in its first tick and advances | 175 to 200 | 256 entries of one replica at a time, in a job | 8 |
| Frames of one read from a peer, mostly heartbeats | 31 | The backlog below | 12 in a crash, from view changes |
| Reconciling all replicas once the process is registered | 38 | A sweep | Below 2.5 |
| Finishing the previous tick at the start of the next | 19 | The late tick continues, and the new one is skipped. | Below 2.5 |
| Format check after a topic is created or altered | 14 to 18 | A scan | Below 2.5 |
| Readiness; the size of incomplete replicas | 8; 12 | Scans | Below 2.5 |
| Problem reports for thousands of rejoining replicas, and their merge on the control primary | 10; 16 to 20 | Not reported before the sweep has reached them | 0.8; 5 |
| Closing; final checkpoints | 7; 4 | A sweep; a scan | Below 2.5 |

The longest single items were not the main cost. During an upgrade the serving shards were 85 to 100% busy with a flat profile, and a step that
began late started all its overdue batches at once. librdkafka multiplies the latency: it has five requests of one partition each in flight, so a
connection with 67 partitions needs 13 round trips to serve them all.

## Design

`EventLoop::start_background_job` takes a function that does one step. After an iteration has sent its output, the jobs take turns until a
deadline. Sweeps keep their pace as an upper limit, because it also protects peers of 1.5.0 and the disk. The first batch of each pass still runs inside
the call, so a node with few replicas behaves as before.

| Option | Outcome |
|---|---|
| Slices as posted tasks | Not built. They run between reading an append and sending it, so each hop would wait for a whole slice and half of another. |
| A limit on the frames of a peer in one iteration | Not built. The Prepares behind the heartbeats would wait longer than before. |
| Slices of 200 us, or half of the iteration's other work (`cc7ae1a4`) | Lost. A step causes several times its own work in later iterations, as replies and writes, so long iterations earned long slices that caused the next ones. A scan also doubled every long iteration. |
| Slices of 100 us, or a sixteenth after 300 us of other work | Chosen |

| Iterations of all nodes above 2; 5; 10 ms of CPU | Upgrade | Crash and restart |
|---|---|---|
| Before | 4,068; 1,299; 363 | 1,651; 623; 217 |
| Half of the other work | 1,260; 218; 75 | 919; 207; 63 |
| A sixteenth, with the scans of readiness, the order below and huge pages | 1,373; 174; 21 | 327; 70; 23 |

The cost is time: on a saturated shard the jobs get 6%. The drain of the last row took 3.8 s, against 3.2 s before, and its timeout is 5 s.

### Heartbeats wait, and replace each other

Beyond 32 in an iteration, a heartbeat goes to a backlog unless a client may wait for it: in a view change, in a leadership check, or at a primary
without a majority. My first plan classified groups as busy or idle. That fails under uneven traffic, where some idle group always gets its
first record in the middle of its handover, and the longest stall is that record's.

To the protocol the backlog is delay and loss, which it tolerates. A heartbeat carries its sender's whole state, so only the latest is kept, and an overloaded
shard does less work. Any other message, a tick, a peer's reset or connection, and new metadata deliver the group's heartbeats first. `send_event` must
not do that, because its callers have already checked the replica's state.

### Smaller changes, measured only with the others

- The busiest groups still change views first, but similar ones now follow in the order of their IDs. Ordered by their last append, the 32 records of a batch
  were scattered over the table, and the writer merged them into ranges of megabytes.
- A peer's reset, connection or silence woke all replicas of a shard. It now wakes those that include the peer, a tenth of them among 30 nodes.

## Huge pages for the heap

The profile of single records on 1,200 partitions is flat, and its first entries are first accesses to objects. In a guest, each also walks two page tables.
[Earlier trials](many-partitions.md) of huge pages gained nothing. They may have had none: with `glibc.malloc.hugetlb=1`, glibc 2.36 left the shard's arena on small pages.

| `wide-capacity` on 1,200 partitions, alternating | Huge pages of 150 MB | CPU for each append, us |
|---|---|---|
| Default | 4 MB | 55, 52 |
| `hugetlb=1` | 4 MB | 56, 52 |
| `arena_max=1` | 4 MB | 57, 59 |
| Both | 137 to 143 MB | 47, 43 |

One arena would make the threads contend, and a tunable needs the environment. From 256 replicas on a shard, the main thread therefore calls `MADV_COLLAPSE` on
ranges that are 97% resident, which adds almost no memory. For 10,000 replicas that took 0.7 s of its CPU time once. A page fault waits while a range is copied.

## Did the budget lengthen the stalls?

Two single runs suggested it ([dense-nodes.md](../measurements/dense-nodes.md)): a crash stalled for 344 and 397 ms instead of 283, and a roll of 100,000 partitions
for 2,720 ms instead of 1,163. Three later runs of `dense-roll` on `1bf0d3ff` had crash stalls of 266, 389 and 279 ms, against 260 to 340 ms
before the budget on another guest. They show no regression of the median, and all miss 250 ms. No run has compared both builds on one machine, and the roll was not repeated.
What follows comes from reading the code and from simulated clocks.

### The crash

A scenario, not kept, had three nodes with 10,000 partitions, of which every fourth had a recent append. It killed one node, which led 3,333 groups and 833 busy ones, and
gave each iteration of the survivors a fixed length. At 100 ms, librdkafka's retry delay, it appended to one of the last idle groups through a survivor. A simulated slice
is 16 steps whatever they cost, so it overstates the steps that only skip a group. The scenario has no CPU time, no consumers and no client slices.

| ms after the crash, with iterations of 0.02; 1; 5 ms | Before the budget (`4104775b`) | With it | With a batch of busy groups as one step (`0ad5c071`) |
|---|---|---|---|
| The append is acknowledged | 106; 116; 381 | 104; 116; 191 | 106; 118; 381 |
| The last busy group has a primary | 5; 35; 165 | 10; 255; 1,435 | 5; 35; 155 |
| The last group has one | 920; 1,180; 1,595 | 925; 1,585; 8,305 | 920; 1,450; 7,135 |
| Sent by the survivors in 12 s, MB | 11.6; 11.8; 12.9 | 11.6; 11.7; 12.8 | 11.7; 11.4; 12.7 |

All three start one view in each group and send the same bytes, so the budget has added no protocol work. On a saturated loop it does delay the failover of groups without a request, of
busy ones by a factor of seven to nine. A request starts its own group's view change, however, and was answered no later than before. The third column ends that delay, and gives
back the gain of the append, which sets the stall. It is removed.

I had taken the 250 ms of `kMaxFailoverWait` for the floor of this case. It holds Metadata only on a connection that has not shown an idempotent producer or a consumer, and the benchmark has
no other clients. It can still apply there: node 2 restarts just before the crash, and a producer with one record a second may not have appended on its new connection yet. The wait then lasts all
250 ms, because it ends early only once the dead node leads nothing, which takes 920 ms. That fits the stalls of 260 to 283 ms, and one more retry delay would fit those of 340 to 397 ms. No count of held requests exists to confirm that.

### The roll

Permits by waves are not the cause. The waves, the reservations and the window apply from 128 nodes. With 30, the wait after a grant only fell from 80 to 50 ms.

The budget may be. With 5 ms iterations the sweep above takes 8.3 s instead of 1.6 s, and a drain is such a sweep, with a timeout of 5 s. It moves the busy groups first, so
its timeout would leave only idle groups to a view change. The host withheld 108 s of CPU time in that run of 130 s, which can explain either figure.

### What stands in the way of the targets

| Target | Obstacle | What could remove it |
|---|---|---|
| Crash: 250 ms | A held Metadata response takes 250 ms by itself. | End the wait once the busy partitions have moved. |
| | An append that starts a view change took 16 to 18 iterations above, and tailing consumers start all view changes at once, in iterations of 12 to 36 ms. | Pace the view changes that only a Fetch of an idle partition asks for. |
| Iterations of 2 ms | The work of the last table below, and all frames that one read of a peer returns | The same, and a limit on that read |
| Roll of 100,000 partitions: 50 ms | Each group changes its view twice, although 99% are idle. Thirty dense nodes have never had a machine each. | Measure on separate machines first. |
| 0.4 of the rate on 24 partitions; 20 KiB a replica | An append touches two objects of 8.1 KB together on each node. | Move their rarely used members out of line. |

## What remains on the loop

| Work | ms |
|---|---|
| View changes after a crash. A consumer's wait counts as a request, so with tailing consumers all groups of the dead primary change at once. | 36 for the iteration |
| The control primary frees its view when it hands over | 10 to 19 |
| glibc sorts the freed blocks in a later `malloc` | 7 |
| A new huge page for the WAL's buffer | 6 to 7 |
| The WAL reclaimer's pass over all active groups | 4 |
| A change of one large topic, a change of the format floor, and a disk that fills reach all their replicas at once, because those must take effect before the next request. | Not measured; about 3.6 us a replica |
