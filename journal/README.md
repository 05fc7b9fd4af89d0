# Journal

Each entry records a decision or a measurement as of its time. [docs/](../README.md#documentation) describes the current product.
An *independent test* is a test by a model that had not written the code.

| Directory | Content |
|---|---|
| [design/](design/) | One file for each key decision, with its options, numbers and wrong guesses. The sections below index it. |
| [measurements/](measurements/) | Figures of releases, and the results of long checks |
| [bugs/](bugs/) | One file for each bug, named by its number and symptom |

## Measurements

- [where-the-time-goes](measurements/where-the-time-goes.md): a roll of 426 servers under load, stage by stage, beside its limit.
- [where-the-time-goes-2](measurements/where-the-time-goes-2.md): the same run with permits by waves.
- [where-the-time-goes-3](measurements/where-the-time-goes-3.md): 426 servers from 1.6.0 to a development build of 1.7.0.
- [figures-of-1.7](measurements/figures-of-1.7.md): every run of dense and busy nodes against 1.6.0.
- [dense-topic](measurements/dense-topic.md), [dense-reads](measurements/dense-reads.md), [dense-rolls](measurements/dense-rolls.md): what waits on nodes with 10,000 replicas. The changes are
  [write-order](design/write-order.md), [directory-write-back](design/directory-write-back.md), [wide-fetches](design/wide-fetches.md) and [dense-rolls](design/dense-rolls.md).
- [busy-nodes](measurements/busy-nodes.md): where the time goes near saturation, and [the changes](design/busy-nodes.md).
- [latency-budget](measurements/latency-budget.md): each hop of one append.
- [cost-of-fixes-1.6](measurements/cost-of-fixes-1.6.md): latency, CPU, throughput and stalls of the fixes in 1.6.0, against 1.5.0.
- [default-clients-beside-kafka](measurements/default-clients-beside-kafka.md): errors, duplicates and inversions of stock producers in drains, crashes and returns.
- [append-path-1.6](measurements/append-path-1.6.md): one flush, reads without a barrier and shared tails, against 1.5.0.
- [feature-figures](measurements/feature-figures.md): the first figures of transactions and compaction, and single records.
- [power-cuts](measurements/power-cuts.md): 57 power cuts under one flush, and 17 on release 1.6.0, on three machines.
- [disk-for-each-node](measurements/disk-for-each-node.md): 1.6.0, 1.5.0 and Kafka on separate virtual machines.
- [figures-of-1.6](measurements/figures-of-1.6.md): every run of release 1.6.0 against 1.5.0 and the baseline, and the cause of each missed target.
- [checks-of-1.6](measurements/checks-of-1.6.md): 200,000 seeds, the mutations and the soak at release 1.6.0.
- [figures-of-1.5](measurements/figures-of-1.5.md): the state of each target, the cost of the fixes and the soaks at release 1.5.0.
- [release-figures](measurements/release-figures.md): restarts, appends and resources of releases 1.2.2 to 1.2.4, and the comparison with NATS.
- [fleet-figures](measurements/fleet-figures.md): release 1.2.0 on up to 600 servers, and 1.2.2 with up to 1,000 nodes on one machine.
- [fleet-run](measurements/fleet-run.md): what went wrong on the way to 600 servers.
- [baseline](measurements/baseline.md): figures of the first complete build.
- [test-review-1.6](measurements/test-review-1.6.md): whether the tests that 1.6.0 changed are as strict as before.
- [crossings-1.6](measurements/crossings-1.6.md): what covers each pair of features and events, and the finds.
- [load-generator](design/load-generator.md): checking every record at full speed.
- [dense-nodes](measurements/dense-nodes.md): idle cost and rolls of nodes with thousands of replicas.

## Replication

- [replica-library](design/replica-library.md): a lifecycle without I/O, deletion proofs, and codes instead of text.
- [replacement-after-a-joint-reboot](design/replacement-after-a-joint-reboot.md): replacing an unusable member only beside a majority.
- [view-change](design/view-change.md): head IDs, level-triggered messages and fast handovers.
- [offset-reservation](design/offset-reservation.md): offsets that have no gaps and are never reused.
- [catch-up-without-wal-reads](design/catch-up-without-wal-reads.md): where a donor reads committed entries.
- [request-routing](design/request-routing.md): forwarding without repeating or reordering.
- [withdrawn-requests](design/withdrawn-requests.md): appends that nobody awaits any more.
- [idle-replicas](design/idle-replicas.md): the CPU of idle groups, and view changes under overload.
- [iteration-budget](design/iteration-budget.md): work over all groups as background jobs.
- [large-state](design/large-state.md): checkpoints and digests of many producers and groups without stalls.

## Old disks and forks

- [old-disks](design/old-disks.md): why a view change with every member is not enough.
- [freshness](design/freshness.md): the proof of freshness in the protocol.
- [freshness-witness](design/freshness-witness.md): proving a disk current across restarts of the process.
- [volume-positions](design/volume-positions.md): a restore of one volume beside a busy or absent one.
- [cloned-disks](design/cloned-disks.md): telling a moved disk from its original.
- [forks](design/forks.md): finding forks that the protocol cannot see.
- [metadata-lineage](design/metadata-lineage.md): a restored control group.
- [verified-removal](design/verified-removal.md): removing a copy only after the others are read back.
- [reboots](design/reboots.md): reboots beside an absent member, and what each rule costs.
- [proof-leases](design/proof-leases.md): expiring the proofs that an attestation bypasses.
- [bug-4851-alternating-volumes](bugs/bug-4851-alternating-volumes.md): an intact volume that counted as restored.

## Storage

- [retention-inside-a-segment](design/retention-inside-a-segment.md): freeing space in a partition with one segment.
- [shared-wal](design/shared-wal.md): one WAL and one record table for each shard.
- [durable-write-path](design/durable-write-path.md): threads, io_uring or kernel AIO for WAL writes.
- [wal-writes-in-flight](design/wal-writes-in-flight.md): whether WAL writes should overlap.
- [wal-damage](design/wal-damage.md): telling a torn tail from damage.
- [checkpoint-schedule](design/checkpoint-schedule.md): choosing the checkpoints that free WAL space.
- [checkpoint-log](design/checkpoint-log.md): one log and one sync for the checkpoints of a shard.
- [segment-layout](design/segment-layout.md): the first layout and its checksum.
- [segment-writes](design/segment-writes.md): writing segments without delaying the WAL.
- [compact-segments](design/compact-segments.md): smaller batch headers in layout 2.
- [block-parity](design/block-parity.md): repairing a compressed block that every replica has lost.
- [segment-compression](design/segment-compression.md): compression across batches in layout 3.
- [retention-clock](design/retention-clock.md): record ages that no clock jump changes.
- [one-flush](design/one-flush.md): one flush before the acknowledgement, and the design that lost.
- [record-rounds](design/record-rounds.md): the durable record of a view change in one round.
- [write-once](design/write-once.md): writing large batches once, in files that become segments: built, measured and removed before 1.6.0.
- [single-records](design/single-records.md): the cost of one record a request.
- [log-compaction](design/log-compaction.md): compaction as a committed command.
- [range-inventory](design/range-inventory.md): which files a replica may delete.
- [settings-barrier](design/settings-barrier.md): confirming a setting before it removes records.
- [read-failures](design/read-failures.md): failing a disk that cannot serve reads.

## Latency, throughput and memory

- [append-path](design/append-path.md): the CPU cost of one append.
- [event-loop](design/event-loop.md): epoll instead of Asio.
- [client-scheduling](design/client-scheduling.md): the order in which connections are served.
- [cores](design/cores.md): frontends that follow the load, pacing, and the cost against 1.2.4.
- [fair-scheduling](design/fair-scheduling.md): heavy clients, forwarding and quotas.
- [batched-appends](design/batched-appends.md): the throughput of large batches.
- [overload](design/overload.md): throughput at three times the capacity.
- [many-partitions](design/many-partitions.md): thousands of partitions with a tailing consumer.
- [background-disk-work](design/background-disk-work.md): replay and deletion beside appends.
- [rebuild-beside-appends](design/rebuild-beside-appends.md): what a rebuild costs the appends.
- [memory-growth](measurements/memory-growth.md): memory that rose for hours.
- [tail-reads](design/tail-reads.md): reads without an entry, and waits that consumers share.
- [node-sizing](design/node-sizing.md): the shard count and buffers of a new node.

## Kafka clients

- [order-without-idempotence](design/order-without-idempotence.md): which batches a change of node must refuse.
- [kafka-produce-path](design/kafka-produce-path.md): overlapping commits with ordered responses.
- [producer-sequences](design/producer-sequences.md): when a partition reports a sequence error.
- [kafka-refusal-order](design/kafka-refusal-order.md): refusing the successors of a refused batch.
- [acknowledgements-without-offsets](design/acknowledgements-without-offsets.md): why librdkafka omits some offsets.
- [decompression](design/decompression.md): which thread decompresses a batch.
- [kafka-fetch-and-memory](design/kafka-fetch-and-memory.md): Fetch, and the memory of consumers that do not read.
- [fetch-order-and-read-size](design/fetch-order-and-read-size.md): which partitions a Fetch reads, and how much.
- [metadata-after-leader-exit](design/metadata-after-leader-exit.md): naming a reachable leader after a crash.
- [silent-nodes](design/silent-nodes.md): moving stock clients off silent and drained nodes.
- [kafka-admin-requests](design/kafka-admin-requests.md): ACLs as grants, automatic topics, and librdkafka's test suite.
- [large-batches](design/large-batches.md): batches above the WAL's window.
- [kafka-metadata-barrier](design/kafka-metadata-barrier.md): answers from metadata that is behind.
- [leader-epochs-of-recreated-topics](design/leader-epochs-of-recreated-topics.md): clients that follow a recreation.
- [consumer-group-coordinator](design/consumer-group-coordinator.md): groups that survive a roll without a rebalance.
- [transactions](design/transactions.md): the coordinator, and the defence against late requests.
- [late-requests-without-refusals](design/late-requests-without-refusals.md): proofs that let stock clients pass those fences.
- [transaction-numbers-after-a-loss](design/transaction-numbers-after-a-loss.md): a coordinator that resumes from older state.

## Control plane and operations

- [capacity-model](design/capacity-model.md): one model of disk space for every plan.
- [automatic-balancing](design/automatic-balancing.md): when the cluster moves replicas and primaries by itself.
- [mirror-completeness](design/mirror-completeness.md): what the mirror's exit status and a promotion prove.
- [mirror-true-copy](design/mirror-true-copy.md): copying compacted, transactional and truncated sources.
- [restart-safety](design/restart-safety.md): one rule for whether a node may stop.
- [unsafe-defaults](design/unsafe-defaults.md): inputs and defaults that lost records or widened rights.
- [topic-state](design/topic-state.md): declared fields for the state of a topic.
- [control-fan-out](design/control-fan-out.md): one control primary for 1,000 nodes.
- [large-clusters](design/large-clusters.md): dedicated control nodes, growth that keeps peers few, and rehearsals with librdkafka.
- [placement](design/placement.md): placing replicas on a ring.
- [slow-nodes](design/slow-nodes.md): detecting and draining a slow machine.
- [seal](design/seal.md): where the seal of a salvaged partition is stored.
- [reversible-deletion](design/reversible-deletion.md): undoing deletions and a shorter retention.
- [resource-shortages](design/resource-shortages.md): surviving a lack of inodes, descriptors, threads or DNS.
- [mirror](design/mirror.md): copying topics with equal offsets.
- [cluster-top](design/cluster-top.md): counting and gathering the load of topics and clients, lag, and rack operations.
- [status-page-in-a-roll](design/status-page-in-a-roll.md): the status page in a roll and an outage.
- [control-plane-cost](design/control-plane-cost.md): the control plane's work with many groups, and under overload.

## Upgrades

- [support-window](design/support-window.md): which releases may run side by side.
- [process-takeover](design/process-takeover.md): replacing a process under its clients.
- [paced-rolls](design/paced-rolls.md): rolls with thousands of partitions, and fetch sessions.
- [roll-traces](measurements/roll-traces.md): the causes of a roll's stalls, and librdkafka's share.
- [first-quiet-runs-of-1.4](measurements/first-quiet-runs-of-1.4.md): which targets of 1.4.0 an unloaded guest met and missed.
- [side-by-side-releases](design/side-by-side-releases.md): keeping older binaries with dpkg.
- [revert](design/revert.md): bytes of the newer format that outlive a revert.
- [rollback-after-divergence](design/rollback-after-divergence.md): recovering from a build that derived another state.
- [format-5](design/format-5.md): the plan for formats 5 and 6.
- [volumes](design/volumes.md): several disks in a node, and the old-disk rules for each.
- [shard-count](design/shard-count.md): changing the shard count without a refill.
- [fleet-roll](design/fleet-roll.md): a roll as replicated state.
- [restart-waves](design/restart-waves.md): the order and the pace of permits in a large cluster.
- [new-addresses](design/new-addresses.md): nodes that return with another IP address.
- [bug-4950](bugs/bug-4950-roll-back-loses-the-previous-build.md), [bug-5952](bugs/bug-5952-drain-hides-a-crash.md): a roll-back that skipped a node, and a drain that hid a crash.

## Security

- [admin-authentication](design/admin-authentication.md): authentication on the admin port.
- [tls-takeover](design/tls-takeover.md): passing TLS connections to another process.
- [security-review](measurements/security-review.md): a model's review of the TLS, SASL and admin code.

## Testing

- [deterministic-gate](design/deterministic-gate.md): idle nodes, strict expected failures and ported scenarios.
- [ci-stages](design/ci-stages.md): stages in sequence, and a cache for clang-tidy.
- [restored-tests](design/restored-tests.md): tests that had been weakened.
- [ci-schedule](design/ci-schedule.md): the order of the stages of CI, and what made it fail at random.
- [whole-node-simulation](design/whole-node-simulation.md): what the simulator checks, and how it aims its faults.
- [regression-scenarios](design/regression-scenarios.md): scripts instead of regression seeds.
- [promises-1.6](measurements/promises-1.6.md): each promise of 1.6.0 against the histories of stock clients, and four open bugs.
- [independent-check](measurements/independent-check.md): the fault tests, the defects that they found, and their soaks.
- [fault-runs](measurements/fault-runs.md): release 1.2.3 in hour-long soaks, on separate machines and in the simulator.
- [old-disk-check](measurements/old-disk-check.md): the proof of freshness under random restores.
