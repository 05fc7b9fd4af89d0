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

## What remains on the loop

| Work | ms |
|---|---|
| View changes after a crash. A consumer's wait counts as a request, so with tailing consumers all groups of the dead primary change at once. | 36 for the iteration |
| The control primary frees its view when it hands over | 10 to 19 |
| glibc sorts the freed blocks in a later `malloc` | 7 |
| A new huge page for the WAL's buffer | 6 to 7 |
| The WAL reclaimer's pass over all active groups | 4 |
| A change of one large topic, a change of the format floor, and a disk that fills reach all their replicas at once, because those must take effect before the next request. | Not measured; about 3.6 us a replica |
