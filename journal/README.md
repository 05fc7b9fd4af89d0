# Journal

Each entry records a decision or a measurement as of its time. [docs/](../README.md#documentation) describes the current product.

## Figures and measuring

- [release-figures](measurements/release-figures.md): restarts, appends and resources of releases 1.2.2 to 1.2.4, and the comparison with NATS.
- [fleet-figures](measurements/fleet-figures.md): release 1.2.0 on up to 600 servers, and 1.2.2 with up to 1,000 nodes on one machine.
- [fleet-run](measurements/fleet-run.md): what went wrong on the way to 600 servers.
- [baseline](measurements/baseline.md): figures of the first complete build.
- [load-generator](design/load-generator.md): checking every record at full speed.

## Replication

- [view-change](design/view-change.md): head IDs, level-triggered messages and fast handovers.
- [offset-reservation](design/offset-reservation.md): offsets that have no gaps and are never reused.
- [catch-up-without-wal-reads](design/catch-up-without-wal-reads.md): where a donor reads committed entries.
- [request-routing](design/request-routing.md): forwarding without repeating or reordering.
- [idle-replicas](design/idle-replicas.md): the CPU of idle groups, and view changes under overload.
- [large-state](design/large-state.md): checkpoints and digests of many producers and groups without stalls.

## Old disks and forks

- [old-disks](design/old-disks.md): why a view change with every member is not enough.
- [freshness](design/freshness.md): the proof of freshness in the protocol.
- [freshness-witness](design/freshness-witness.md): proving a disk current across restarts of the process.
- [cloned-disks](design/cloned-disks.md): telling a moved disk from its original.
- [forks](design/forks.md): finding forks that the protocol cannot see.
- [metadata-lineage](design/metadata-lineage.md): a restored control group.
- [verified-removal](design/verified-removal.md): removing a copy only after the others are read back.

## Storage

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

## Kafka clients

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

## Control plane and operations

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

## Upgrades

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

## Security

- [admin-authentication](design/admin-authentication.md): authentication on the admin port.
- [tls-takeover](design/tls-takeover.md): passing TLS connections to another process.
- [security-review](measurements/security-review.md): a model's review of the TLS, SASL and admin code.

## Testing

- [whole-node-simulation](design/whole-node-simulation.md): what the simulator checks, and how it aims its faults.
- [regression-scenarios](design/regression-scenarios.md): scripts instead of regression seeds.
- [independent-check](measurements/independent-check.md): the fault tests, the defects that they found, and their soaks.
- [fault-runs](measurements/fault-runs.md): release 1.2.3 in hour-long soaks, on separate machines and in the simulator.
- [old-disk-check](measurements/old-disk-check.md): the proof of freshness under random restores.

## Bugs

- [101](bugs/bug-101-refused-change-takes-effect.md): a change that was answered with "nothing changed" takes effect.
- [102](bugs/bug-102-abandoned-admin-request.md): an admin command that timed out runs later.
- [103](bugs/bug-103-recreated-topic-offsets.md): a lagging node uses the offsets of a recreated topic's predecessor.
- [104](bugs/bug-104-deletion-copies-applied-offsets.md): `group undelete` lacks acknowledged commits.
- [105](bugs/bug-105-repair-destroys-correctable-block.md): a partial repair overwrote the only correctable block.
- [106](bugs/bug-106-vote-below-acknowledgement.md): a replica voted with less than it had acknowledged.
- [107](bugs/bug-107-observer-misses-learner.md): the simulator reported records above a replica's reserved offsets.
- [108](bugs/bug-108-commit-goes-back.md): a committed offset goes back.
- [109](bugs/bug-109-old-copy-after-move.md): an interrupted move between disks left the same member on both disks.
- [110](bugs/bug-110-lost-peer-generations.md): a node without peer-generations.frame accepted the original of a cloned disk.
- [111](bugs/bug-111-damaged-last-writes.md): damage in the last WAL writes was taken for a torn write.
- [112](bugs/bug-112-damage-beyond-parity.md): different damage on each replica loses a whole block.
- [113](bugs/bug-113-witness-after-older-release.md): the witness vouched for a block image from before a run of 1.2.4.
- [114](bugs/bug-114-control-group-forks.md): the control group can fork.
- [115](bugs/bug-115-silent-discard-after-fork.md): a forked history could be discarded without a report.
- [116](bugs/bug-116-clone-beside-silent-original.md): a clone replaces an original that is paused or cut off.
- [117](bugs/bug-117-old-disk-revives-deleted-topic.md): an old disk revives a deleted topic.
- [118](bugs/bug-118-producer-ids-after-restore.md): a restore could issue a producer ID twice.
- [119](bugs/bug-119-appends-after-confirmed-change.md): nodes that are cut off acknowledge appends after a deletion, demotion or seal.
- [120](bugs/bug-120-snapshot-with-memory.md): a machine that resumes from a snapshot with its memory loses records.
- [121](bugs/bug-121-full-disk-ends-undo.md): one full disk ends the time to undo a deletion.
- [122](bugs/bug-122-read-error-erases-wal.md): read errors at boot erased an intact WAL.
- [123](bugs/bug-123-wal-damage-reuses-offsets.md): damage in the middle of the WAL dropped a record silently.
- [124](bugs/bug-124-torn-sector-destroys-records.md): a torn sector of an append destroyed checkpointed records.
- [125](bugs/bug-125-read-error-deletes-checkpoints.md): read errors at boot deleted an intact checkpoint log.
- [126](bugs/bug-126-failed-sync-loses-checkpoints.md): after a failed sync, boot trusted the page cache.
- [127](bugs/bug-127-boot-change-hides-restore.md): a change of shard_count hid a restore.
- [128](bugs/bug-128-sole-member-old-copy.md): a partition that shrank to one replica during a move lost records.
- [129](bugs/bug-129-deleted-topic-not-counted.md): replacing disks one at a time destroys a restorable topic.
- [130](bugs/bug-130-recover-metadata-deletes-topic.md): recover-metadata deleted a live topic, or aborted the control primary.
- [131](bugs/bug-131-recover-metadata-retention.md): recover-metadata shortened a retention at once.
- [132](bugs/bug-132-salvage-correctable-block.md): salvage omitted a block that its parity could correct.
- [133](bugs/bug-133-salvage-wal-hole.md): salvage copied nothing beside one damaged WAL entry.
- [134](bugs/bug-134-salvage-without-checkpoint.md): salvage could not read a survivor without its checkpoint.
- [135](bugs/bug-135-recreated-source-expires-backup.md): a recreated source topic's settings expire the backup.
- [136](bugs/bug-136-failback-omits-records.md): a failback to an emptied partition omits records.
- [137](bugs/bug-137-takeover-drops-closed-tls-connection.md): a takeover discards a closed TLS client's buffered records.
- [138](bugs/bug-138-decommission-after-unreported-move.md): a decommission removes every member of a group whose move was not reported.
- [139](bugs/bug-139-leftover-expiry-marker.md): a leftover expiry marker made intact replicas delete records.
- [140](bugs/bug-140-salvage-outdated-start.md): salvage started at a lagging survivor's start offset.
- [141](bugs/bug-141-removal-skips-restorable-records.md): a removal deleted the last readable copy of restorable records.
- [142](bugs/bug-142-purge-of-ambiguous-name.md): a purge destroys every deleted topic of a name.
- [143](bugs/bug-143-salvage-copied-settings.md): the settings that salvage copied deleted the salvaged records.
- [144](bugs/bug-144-repeated-record-deletion.md): a resumed node repeats an abandoned DeleteRecords.
- [145](bugs/bug-145-mirror-changes-promoted-topic.md): the mirror changes a promoted topic.
- [146](bugs/bug-146-reset-to-timestamp-skips-records.md): `group reset --to TIMESTAMP` skips newer records.
- [147](bugs/bug-147-fetch-with-stale-epoch.md): A librdkafka consumer skips records after a change of primary.
- [148](bugs/bug-148-kafkajs-drops-retried-partition.md): KafkaJS reports success for records that it never resends.
- [149](bugs/bug-149-clean-stop-gives-up-unreadable-write.md): a clean stop or a scrub gave up an unreadable WAL write.
- [150](bugs/bug-150-unreadable-run-given-up.md): carried records that one boot could not read were lost.
- [151](bugs/bug-151-sealed-partition-counted-for-nothing.md): disk replacements destroyed a sealed partition.
- [152](bugs/bug-152-unreadable-commit-hints.md): a read error discarded the commit hints.
- [153](bugs/bug-153-list-groups-with-failed-link.md): with one link down, ListGroups omits groups and the mirror their commits.
- [154](bugs/bug-154-undelete-after-recreation.md): clients of a recreated topic fail after `topic undelete` of the original.
- [155](bugs/bug-155-unreadable-index.md): a temporary read error of an index loses intact records.
- [156](bugs/bug-156-kafkajs-after-silent-node.md): an idempotent KafkaJS producer stores nothing after another node was silent.
- [157](bugs/bug-157-mirror-copies-delayed-retention.md): a shorter retention that the source undid still empties the backup.
- [158](bugs/bug-158-kafkajs-in-a-drain.md): a drain loses records of an idempotent KafkaJS producer.
- [159](bugs/bug-159-overflow-files-not-scrubbed.md): the scrubber skipped overflow files. [Other suspected disk bugs](bugs/suspected-disk-bugs.md) needed no fix.
- [160](bugs/bug-160-fetch-after-two-primary-changes.md): a librdkafka consumer skipped records after two changes of primary.
- [161](bugs/bug-161-confirm-restore-archives-damaged-replica.md): `confirm-restore` archived a damaged replica that only salvage could read.
- [162](bugs/bug-162-failback-copies-standby-retention.md): a failback gave the original cluster the shorter retention of its standby.
- [163](bugs/bug-163-read-error-skips-saved-page.md): a read error let an append destroy committed records.
- [164](bugs/bug-164-health-ignores-damage.md): the cluster was healthy while a member lacked nearly all its records.
- [165](bugs/bug-165-late-commit-to-recreated-topic.md): a late commit for a deleted topic is stored for its successor (partly open).
- [170](bugs/bug-170-backup-of-decommissioned-node.md): the backup of a decommissioned node supplies no records (open).
- [171](bugs/bug-171-absent-disk-hides-restore.md): a boot that lacks one disk hides a restore of the other (open).
- [174](bugs/bug-174-busy-disk-hides-restore.md): appends to one disk hide a restore of the node's other disk (open).
- [166](bugs/bug-166-refill-skips-last-copy.md): a returning disk lost the last intact copy of a range.
- [172](bugs/bug-172-last-copy-in-wal.md): a replica without its checkpoint discarded the last copy of records in its WAL.
- [173](bugs/bug-173-deleted-wal.md): a running node acknowledges appends into a deleted WAL until the next scrub (open).
- [167](bugs/bug-167-recreated-topic-with-lower-epoch.md): a topic that is recreated under a new control primary gets a lower leader epoch (partly open).
- [168](bugs/bug-168-salvage-after-catch-up.md): salvage omits the records of a catch-up after a restart (open).
- [169](bugs/bug-169-removal-skips-later-records.md): a removal did not read back the records that were appended while it waited.
- [201](bugs/bug-201-throttled-batch-order.md): A quota and a change of leader reorder acknowledged records.
- [202](bugs/bug-202-client-link-outage-order.md): A batch that an outage of the client's link delayed is stored behind later ones.
- [203](bugs/bug-203-batch-overtakes-lost-batch.md): A batch is stored although its predecessor was lost between two nodes.
- [204](bugs/bug-204-two-connections-order.md): Batches without idempotence on two connections can be reordered.
- [205](bugs/bug-205-sequence-timer.md): A timer lets an idempotent producer's second batch overtake its first (open).
- [206](bugs/bug-206-retry-within-search-limit.md): A retry within the last 128 MiB gets a sequence error.
- [207](bugs/bug-207-retry-beyond-search-limit.md): A retry beyond the last 128 MiB gets a sequence error.
- [208](bugs/bug-208-deposed-primary-fetch.md): A deposed primary answers a Fetch with stale offsets.
- [209](bugs/bug-209-fetch-without-offsets.md): A Fetch reports the offsets -1 without an error.
- [210](bugs/bug-210-existing-topic-called-unknown.md): a node with old metadata calls an existing topic unknown.
- [211](bugs/bug-211-repeated-group-deletion.md): DeleteGroups deletes a group and answers `GROUP_ID_NOT_FOUND`.
- [212](bugs/bug-212-drained-nodes-become-majority.md): two drained nodes become the majority of a partition.
- [213](bugs/bug-213-repeated-drain-skips-check.md): a repeated `node drain` says "safe to restart" without a check.
- [214](bugs/bug-214-poll-restarts-decommission.md): `undrain` succeeds, but the decommission completes.
- [215](bugs/bug-215-format-command-wrong-version.md): finalize and revert report a format that is not active.
- [216](bugs/bug-216-mirror-skips-expired-records.md): the mirror skips expired records silently.
- [217](bugs/bug-217-lowered-commit-not-copied.md): a new mirror process never copies a lowered commit.
- [218](bugs/bug-218-restored-records-not-mirrored.md): records restored by `undelete-records` are never mirrored.
- [219](bugs/bug-219-truncated-header-key.md): the mirror truncates a header key at U+0000.
- [220](bugs/bug-220-mirror-mixes-histories.md): the mirror can mix two histories.
- [221](bugs/bug-221-lag-complete-after-failover.md): `top` omits groups after a failover and calls the lags complete.
- [222](bugs/bug-222-misleading-status.md): status and figures that mislead.
- [223](bugs/bug-223-empty-member-in-isr.md): Metadata lists a member with an empty disk as in sync.
- [224](bugs/bug-224-takeover-answers-from-old-metadata.md): during a roll, a node acknowledges a change and then denies it.
- [225](bugs/bug-225-undelete-records-reports-not-found.md): `partition undelete-records` restores the records and answers `not_found`.
- [226](bugs/bug-226-large-batch-false-disk-full.md): a large batch during a format change gives other producers KAFKA_STORAGE_ERROR.
- [227](bugs/bug-227-list-groups-after-pause.md): ListGroups omits groups after a pause of their coordinator.
- [228](bugs/bug-228-static-member-subscription.md): A static member that restarts with another subscription keeps its assignment.
- [229](bugs/bug-229-consume-recreated-topic.md): `consume --follow` continues a recreated topic at the old offset.
- [230](bugs/bug-230-restore-reuses-leader-epoch.md): a confirmed restore used a lost leader epoch again.
- [231](bugs/bug-231-recover-metadata-renames-topic.md): recover-metadata renamed a topic whose name nothing took.
- [232](bugs/bug-232-recover-metadata-format-floor.md): recover-metadata lowered the format floor below a topic's format.
- [233](bugs/bug-233-recover-metadata-cluster-settings.md): recover-metadata undid cluster alter.
- [234](bugs/bug-234-dump-archive-after-damage.md): dump-archive omitted the rest of a damaged segment.
- [235](bugs/bug-235-salvage-replaces-timestamps.md): salvage into a topic with LogAppendTime replaced the timestamps.
- [236](bugs/bug-236-storage-check-of-running-node.md): storage check reported damage on a healthy running node.
- [237](bugs/bug-237-verify-omits-departed-fork.md): `cluster verify` omitted a stopped replica that had left its group.
- [238](bugs/bug-238-read-error-refuses-boot.md): read errors gave the advice to empty an intact disk.
- [239](bugs/bug-239-mirror-reports-stale-lag.md): the mirror reports a lag of 1 while it copies nothing.
- [240](bugs/bug-240-foreign-source-offset-header.md): the mirror takes an earlier copy's header for its own.
- [241](bugs/bug-241-small-wrong-answers.md): five small wrong answers.
- [242](bugs/bug-242-offset-fetch-omits-unknown-topic.md): OffsetFetch for all topics omits offsets on a node with old metadata.
- [243](bugs/bug-243-metadata-lowers-partition-count.md): Metadata lowers a topic's partition count.
- [244](bugs/bug-244-verify-omissions.md): `cluster verify` passed an empty learner and skipped restorable topics.
- [245](bugs/bug-245-commit-metadata-with-nul.md): the mirror writes its own memory into commit metadata.
- [246](bugs/bug-246-groups-of-other-protocol-types.md): the mirror omits groups of other protocol types.
- [247](bugs/bug-247-consume-added-partition.md): `consume --follow` never reads an added partition.
- [248](bugs/bug-248-displaced-group-kept-serving.md): a group that recover-metadata displaced could take its partition back.
- [249](bugs/bug-249-aborted-upgrade-ended-drain.md): an aborted upgrade ended a confirmed drain.
- [250](bugs/bug-250-retry-above-size-limit.md): the retry of a stored batch gets `MESSAGE_TOO_LARGE`.
- [252](bugs/bug-252-retry-after-change-of-node.md): a drain duplicates and reorders the records of producers that retry.
- [253](bugs/bug-253-mirror-keeps-deleted-offsets.md): deleted consumer offsets survive a failover.
- [254](bugs/bug-254-dump-archive-below-format-4.md): below format 4, `dump-archive` called an intact checkpoint damaged.
- [255](bugs/bug-255-undelete-under-a-used-name.md): consumers skip records after `topic undelete OTHER --as NAME`.
- [256](bugs/bug-256-consumer-without-epochs-in-recreated-topic.md): kafka-python skips the first records of a recreated topic (open).
- [257](bugs/bug-257-mirror-lag-before-commits.md): a following mirror reported `lag: 0` before it had copied any commit.
- [258](bugs/bug-258-list-groups-beside-older-release.md): ListGroups omitted or repeated groups beside nodes of 1.4.0.
- [260](bugs/bug-260-absent-member-stops-digests.md): a group of five with one member down compared no digests.
- [261](bugs/bug-261-revert-lowers-record-epochs.md): a revert stops the automatic commits of librdkafka in a restored topic (open).
- [259](bugs/bug-259-retry-in-sealed-partition.md): a sealed partition refuses the retry of a stored batch.
- [262](bugs/bug-262-resend-after-omitted-broker.md): librdkafka resends and reorders batches with `retries=0`.
- [263](bugs/bug-263-restart-forgets-damage.md): a restart during a repair made the cluster healthy (partly open).
- [264](bugs/bug-264-mirror-misses-lost-commit.md): a following mirror did not notice that the target had lost a commit.
- [265](bugs/bug-265-mirror-omits-group-with-nul.md): the mirror omits a group whose ID contains U+0000 (open).
- [301](bugs/bug-301-revoke-keeps-right.md): `user revoke` succeeds while the user keeps the right.
- [302](bugs/bug-302-denied-describe-changes-acls.md): a denial of `describe` does not stop changes of ACLs.
- [303](bugs/bug-303-denied-change-not-logged.md): denied changes are not logged.
- [304](bugs/bug-304-decoy-challenge-had-fixed-shape.md): the first SCRAM challenge revealed users that Kafka tools had created.
- [305](bugs/bug-305-handshake-memory.md): incomplete TLS handshakes exhaust the memory.
- [306](bugs/bug-306-access-not-withdrawn.md): a replaced password or certificate stays valid.
- [307](bugs/bug-307-smaller-access-items.md): a user without rights obtained producer IDs or blocked upgrades.
- [308](bugs/bug-308-http-trailer-aborts-node.md): one HTTP request without a certificate aborts a node.
- [309](bugs/bug-309-unbounded-chunk-extension.md): the admin port buffers a chunk extension of any size.
- [310](bugs/bug-310-takeover-ignores-revocations.md): a node ignores `user delete` during `node upgrade`.
- [311](bugs/bug-311-booting-node-accepts-deleted-user.md): a booting node serves a user that was deleted while it was down.
- [312](bugs/bug-312-resumed-node-ignores-revocation.md): a node that has just resumed deletes a topic for a deleted user.
- [313](bugs/bug-313-describe-configs-spellings.md): any user can stall a node with DescribeConfigs.
- [314](bugs/bug-314-quadratic-json-parsing.md): one JSON body blocks the admin port.
- [315](bugs/bug-315-plaintext-after-enabling-tls.md): connections stay in plaintext after `node upgrade` turns on TLS.
- [316](bugs/bug-316-log-line-without-subject.md): log lines lack their subject.
- [317](bugs/bug-317-waiting-fetch-outlives-revocation.md): a waiting Fetch outlives a revocation.
- [318](bugs/bug-318-new-authority-reused-keys.md): a new CA could reuse the keys of the old one.
- [319](bugs/bug-319-decoys-of-both-mechanisms.md): the challenges of both SCRAM mechanisms together revealed unknown names.
- [320](bugs/bug-320-order-of-acl-changes.md): an ACL request briefly grants what it denies.
- [321](bugs/bug-321-stalled-disk-keeps-old-metadata.md): a node with a stalled disk ignores revocations and describes old topics.
- [322](bugs/bug-322-hidden-grant-on-groups.md): a grant of `write` on groups is hidden from the ACL requests.
- [401](bugs/bug-401-revert-aborts-forwarding-node.md): a revert to format 3 aborts a node that forwards appends.
- [402](bugs/bug-402-unreadable-sector-exit-loop.md): one unreadable sector put a node into an exit loop.
- [403](bugs/bug-403-failed-takeover-node-down.md): a `node upgrade` that fails because of node.toml leaves the node down.
- [404](bugs/bug-404-confirm-loss-forgotten.md): `cluster confirm-loss` rebuilds only 256 or 512 replicas.
- [405](bugs/bug-405-decommission-rack-diversity.md): a decommission without `--force` puts majorities in one rack.
- [406](bugs/bug-406-blocked-later-repairs.md): one range without a reachable copy blocked all later repairs.
- [407](bugs/bug-407-hung-disk-blocks-freeing.md): a hung disk stopped the freeing of deleted segments on other disks.
- [408](bugs/bug-408-compressed-partitions-never-move.md): compressed partitions never moved to an added disk.
- [409](bugs/bug-409-unsynced-member-after-failover.md): A new coordinator never removes a member that has not sent SyncGroup.
- [410](bugs/bug-410-wait-for-former-learner.md): three intact members wait for a wiped node.
- [411](bugs/bug-411-torn-sector-stops-refill.md): a torn sector beside a refill stopped the group.
- [412](bugs/bug-412-three-seeds-without-progress.md): three simulator seeds made no progress.
- [413](bugs/bug-413-reboot-beside-absent-member.md): a reboot beside an absent member stops the group (open).
- [414](bugs/bug-414-busy-control-primary-drained.md): many topic changes cause thousands of view changes.
- [415](bugs/bug-415-control-plane-overload.md): the control group loses its quorum on an overloaded machine (open).
- [416 (open)](bugs/bug-416-client-hangs-after-restore.md): clients hang after a restore.
- [417](bugs/bug-417-clients-on-silent-node.md): Clients stay on a silent machine (open).
- [418](bugs/bug-418-memory-growth.md): resident memory grows for an hour (open; no leak found).
- [419](bugs/bug-419-disks-that-stop-a-node.md): disks that stop a node.
- [420](bugs/bug-420-hard-ceilings.md): hard ceilings.
- [421](bugs/bug-421-wal-deadlock.md): a short outage between racks deadlocks every WAL.
- [422](bugs/bug-422-stalled-groups-block-others.md): partitions without a majority stop the other groups of their primary.
- [423](bugs/bug-423-returning-node-blocks-groups.md): a node that returns from a partition takes back healthy groups, and stops them.
- [424](bugs/bug-424-superseded-move-deletes-members.md): a superseded move deletes its learners, and then commits them as members.
- [425](bugs/bug-425-revert-aborts-control-primary.md): a node that was down during a revert to format 3 aborts every control primary.
- [426](bugs/bug-426-revert-aborts-offset-delete.md): an OffsetDelete in progress during a revert to format 4 aborts its node.
- [427](bugs/bug-427-format-change-exceeds-entry.md): with many topics, finalize and revert end the control primary.
- [428](bugs/bug-428-recover-metadata-older-release.md): recover-metadata aborted its node beside an older control node.
- [429](bugs/bug-429-bulk-topic-creation.md): one large CreateTopics deposes each control primary.
- [430](bugs/bug-430-dry-run-creation.md): one validate-only CreateTopics causes hundreds of view changes.
- [431](bugs/bug-431-offset-fetch-copied-group.md): each OffsetFetch copied its whole group.
- [432](bugs/bug-432-large-batch-on-slow-link.md): on a slow link a large batch is never acknowledged.
- [433](bugs/bug-433-five-members-partial-partition.md): a group of five started no view although one member reached a majority.
- [434](bugs/bug-434-drained-member-beside-full-disk.md): a drained member and a full disk refuse appends.
- [435](bugs/bug-435-group-newer-than-backup.md): groups newer than the backup never resumed.
- [436](bugs/bug-436-topic-created-after-restore.md): a topic created just after confirm-restore never had a primary.
- [437](bugs/bug-437-restore-before-membership-change.md): a group restored to before a change of its members.
- [438](bugs/bug-438-salvage-seals-intact-partition.md): salvage sealed a partition whose majority was intact.
- [439 and 440](bugs/bug-439-late-mount-retires-disks.md): an intact disk counts as restored after its node has booted on another.
- [441](bugs/bug-441-returning-disk-shard-count.md): an intact disk that missed a change of shard_count counted as failed.
- [442](bugs/bug-442-boot-removes-promoted-replica.md): a boot removed the current member of a group and kept its predecessor.
- [443](bugs/bug-443-saturation-starves-commands.md): producers that saturate a partition hold off its retention.
- [444](bugs/bug-444-slow-upload.md): A producer on a slow link never delivers a batch.
- [445](bugs/bug-445-encrypted-key-file.md): a key with a passphrase blocks a node.
- [446](bugs/bug-446-attest-unknown-nodes.md): `node.attest_disk` with many IDs blocks the node.
- [447](bugs/bug-447-mirror-never-ends.md): a mirror without `--follow` never ends when its source dies.
- [448](bugs/bug-448-lost-coordinator-partition.md): a partition of `__consumer_offsets` that had lost its majority stayed lost.
- [449](bugs/bug-449-partitions-on-dead-nodes.md): new partitions go to dead nodes after a control failover.
- [450](bugs/bug-450-permit-held-by-sole-replica.md): a partition of one replica holds a restart permit forever.
- [451](bugs/bug-451-rebalance-waits-for-dead-node.md): a rebalance with moves to a dead node never ends.
- [452](bugs/bug-452-mirror-waits-for-dead-broker.md): a following mirror stops copying commits after a source node dies.
- [453](bugs/bug-453-offset-fetch-in-mixed-cluster.md): OffsetFetch fails in a mixed cluster without a control quorum.
- [454](bugs/bug-454-older-release-ignores-overflow.md): older releases boot a directory with overflow files and ignore them.
- [455](bugs/bug-455-full-wals-on-full-disks.md): the WALs still deadlock if the disks are full too.
- [456](bugs/bug-456-rebalance-rate-throttles-members.md): the rate of a rebalance throttles the catch-up of members.
- [457](bugs/bug-457-replica-stays-on-full-disk.md): after a view change, a replica never leaves its full disk.
- [458](bugs/bug-458-failed-link-to-control-primary.md): one failed link to the control primary stops partitions and groups.
- [459](bugs/bug-459-forwarded-batch-on-slow-link.md): a large forwarded batch without idempotence is never acknowledged on a slow link.
- [460](bugs/bug-460-deleted-partition-directory.md): a deleted partition directory is not repaired.
- [461](bugs/bug-461-hung-disks-share-writers.md): several hung disks stop the working disks of their node.
- [462](bugs/bug-462-control-group-restored-before-move.md): a control majority restored to before `cluster set-control-nodes`.
- [463](bugs/bug-463-many-client-ids.md): a healthy cluster refuses batches above 64 client IDs.
- [464](bugs/bug-464-confirmed-loss-keeps-hole.md): after `confirm-restore`, a group with a hole changed views forever.
- [465](bugs/bug-465-unreachable-advertised-address.md): `node upgrade` applies an unreachable peer address.
- [466](bugs/bug-466-undrain-releases-upgrade-permit.md): `node undrain` releases the permit of a running upgrade.
- [467](bugs/bug-467-small-entries-fill-wal.md): on full disks, fetches filled the WAL.
- [468](bugs/bug-468-kafkajs-leader-cut-off.md): KafkaJS producers append nothing while their single leader is cut off.
- [469](bugs/bug-469-empty-control-majority.md): `confirm-restore` did not resume a control group with two empty disks.
- [470](bugs/bug-470-full-backup-stops-applying.md): a backup with a full disk stopped applying.
- [471](bugs/bug-471-takeover-below-format-4.md): below format 4, a takeover from 1.3.0 or 1.4.0 counted as a reboot.
- [472](bugs/bug-472-lost-checkpoints-exhaust-permits.md): a node that lost four or more checkpoints never repaired them.
- [473](bugs/bug-473-stalled-primary-keeps-leading.md): a node with a stalled disk kept leading its idle partitions.
- [474](bugs/bug-474-common-stall-fails-disks.md): a stall of all disks failed those that resumed last.
- [475](bugs/bug-475-repair-inflates-segments.md): missing segments were repaired uncompressed.
- [476](bugs/bug-476-mirror-request-size.md): a mirror with a backlog stalls on a target with a low `max_request_size`.
- [477](bugs/bug-477-fallback-after-overflow.md): a failed upgrade from 1.4.0 left the node down.
- [478](bugs/bug-478-lost-metadata-file.md): a node without its metadata file votes only on its first shard.
- [479](bugs/bug-479-restart-without-space-blocks-metadata.md): with no free byte, a node applies no metadata.
- [480](bugs/bug-480-stalled-seeds.md): the causes of simulator seeds that did not recover.
- [481](bugs/bug-481-failed-partition-pauses-commits.md): one unavailable source partition stopped the commits of all topics of a mirror.
- [485](bugs/bug-485-upgrade-ends-drain.md): `node upgrade` ends a drain (open).
- [482](bugs/bug-482-lost-metadata-file-with-more-shards.md): without its metadata file, a node with more shards than a peer did not reach it.
- [484](bugs/bug-484-reincarnation-reads-checkpoint.md): an unreadable checkpoint file stopped a node that was recovering from a restore.
- [483](bugs/bug-483-retry-of-generation-report.md): a node that rebuilds `peer-generations.frame` can stop hearing its peers.
- [486](bugs/bug-486-missed-revert.md): a node that missed a revert could not talk to peers that were rolled back.
- [487](bugs/bug-487-damaged-member-leads.md): a member without its segments led again, and reads failed beside intact backups.
- [488](bugs/bug-488-fenced-consumer-without-report.md): consumers stall while a new primary cannot reach the control primary.
- [489](bugs/bug-489-new-topic-beside-stalled-disk.md): a stalled disk hides new topics, and blocks the reuse of a name (open).
- [490](bugs/bug-490-node-record-written-after-release.md): a predecessor overwrote the node record of its successor.
- [491](bugs/bug-491-upgrade-beside-hung-disk.md): `node upgrade` beside an idle hung disk ended the node.
- [492](bugs/bug-492-repair-stalls-after-read-errors.md): a repair repeated one chunk forever.
- [493](bugs/bug-493-no-boot-after-shard-count-change.md): the simulator skipped the fallbacks of a changed `shard_count`.
- [494](bugs/bug-494-full-wal-after-record-rollback.md): a rollback of the durable records leaves the WAL without space (open).
- [495](bugs/bug-495-commit-above-size-limit.md): the mirror and `group undelete` exceeded the size limit of a commit (partly open).
- [496](bugs/bug-496-two-bad-node-records.md): two bad copies of the node record stopped every boot.
- [497](bugs/bug-497-unused-directory-collision.md): two unused directories got the same name.
- [499](bugs/bug-499-mirror-coordinator-error.md): a coordinator error of OffsetFetch ended the mirror with SIGSEGV.
- [4001](bugs/bug-4001-mirror-aborts-in-librdkafka.md): a following mirror aborts inside librdkafka when source nodes fail (open).
- [4002](bugs/bug-4002-mirror-under-source-quota.md): a mirror with a backlog copies nothing under a source quota or on a slow link (open).
- [498](bugs/bug-498-full-primary-beside-repairs.md): a primary with a full disk did not hand over to repairing members.
- [4003](bugs/bug-4003-permit-counts-down-member.md): during a digest mismatch, restart permits counted a member that was down.
- [4004](bugs/bug-4004-failed-upgrade-beside-hung-disk.md): beside a hung disk, a failed or cancelled `node upgrade` blocks the old process (partly open).
- [4005](bugs/bug-4005-roll-beside-lost-generations.md): members without `peer-generations.frame` deadlock a roll from 1.4.0 (open).
- [501](bugs/bug-501-unfrozen-default-format.md): new clusters used a format that was not frozen.
- [502](bugs/bug-502-rollback-api-versions.md): A rollback fails the next request of current clients.
- [503](bugs/bug-503-mirror-target-survives-revert.md): a mirror target passes the check of a revert.
- [504](bugs/bug-504-salvage-large-record.md): salvage stopped at a record above a lowered max.message.bytes.
- [505](bugs/bug-505-repeated-topic-setting.md): CreateTopics accepts a setting that is named twice.
- [506](bugs/bug-506-records-block-revert.md): Retained records block a revert (open).
- [507](bugs/bug-507-visible-rolls.md): a roll on overloaded machines is visible to clients (open).
- [508](bugs/bug-508-produce-long-line.md): `vrlog produce` refuses lines over 1 MB.
- [509](bugs/bug-509-librdkafka-test-failures.md): three of librdkafka's tests fail (open).
- [510](bugs/bug-510-documented-speeds.md): documents state speeds that the code does not reach.
- [511](bugs/bug-511-revert-undoes-finalize.md): One `upgrade revert` does not undo one `upgrade finalize`.
- [512](bugs/bug-512-repair-blocks-rollback.md): after an accepted revert, 1.3.0 refuses a node that repaired a segment.
- [513](bugs/bug-513-decommissioned-node-rejoins.md): a decommissioned node with a failed disk rejoined.
- [514](bugs/bug-514-node-operations-ignore-arguments.md): node.confirm_restore ignored dry_run.
- [515](bugs/bug-515-takeover-cuts-acl-request.md): `node upgrade` closes a connection whose CreateAcls is in progress.
- [516](bugs/bug-516-static-leader-rejoin-during-roll.md): A roll rebalances a group whose static leader is rejoining.
- [517](bugs/bug-517-retriable-errors-in-a-roll.md): a roll gives DeleteRecords and idle producers a retriable error.
- [518](bugs/bug-518-certificate-lost-in-power-loss.md): a power loss undid `vrlog cert`.
- [519](bugs/bug-519-sealed-partition-blocks-revert.md): A revert beside a sealed partition starts and never ends.
- [520](bugs/bug-520-interrupted-move-leaks-files.md): an interrupted move between disks leaks its partial copy.
- [521](bugs/bug-521-clock-outside-certificate-validity.md): the guarantee about wrong clocks omits certificates.
- [522](bugs/bug-522-boot-positions-outlived-format-change.md): a change of format could complete beside a file of the other format.
- [523](bugs/bug-523-first-batch-for-idle-partition.md): a roll fails a connection's first batch for an idle partition.
- [524](bugs/bug-524-first-join-of-a-cluster.md): a cluster's first KafkaJS consumer can crash once.
- [525](bugs/bug-525-polled-revert-forgets-target.md): a polled revert forgets its target.
- [526](bugs/bug-526-interrupted-finalize-message.md): a finalize that a failover interrupted blamed a later change.
- [527](bugs/bug-527-salvage-with-small-wal.md): with a small WAL, salvage seals the partition and then always fails.
- [528](bugs/bug-528-orphaned-saved-pages.md): a rollback to 1.4.0 leaks the saved pages of expired segments.
- [529](bugs/bug-529-archives-accumulate.md): archives accumulate when failed disks return (open).
- [531](bugs/bug-531-permit-after-forgotten-mismatch.md): a change of primary let a roll continue past a digest mismatch.
- [533](bugs/bug-533-boot-positions-keep-first-format.md): a joining node kept `boot-positions.frame` at format 1.
- [534](bugs/bug-534-checksum-reads-beyond-range.md): the checksum of a short range read up to 1 MiB.
- [535](bugs/bug-535-survivor-beside-empty-disks.md): the last survivor of a sealed partition was decommissioned without `--force` (partly open).
- [536](bugs/bug-536-verify-during-disk-move.md): `cluster verify` times out while replicas move between disks (open).
- [537](bugs/bug-537-rollback-loses-attestation.md): a rollback to 1.4.0 loses an attestation (open).
- [538](bugs/bug-538-mirror-waits-for-coordinator.md): the mirror times out beside a source that cannot create its coordinators (open).
- [539](bugs/bug-539-slow-verify-in-simulation.md): `cluster verify` is too slow in one simulator seed (open).
- [530](bugs/bug-530-failover-cancels-shorter-retention.md): a planned failover cancels a shorter retention that is in its delay.
- [532](bugs/bug-532-divergent-build-is-reinstalled.md): a node that was rolled back could return to a divergent build (partly open).
- [replacement-after-a-joint-reboot](design/replacement-after-a-joint-reboot.md): An unusable member was replaced for a primary without a majority.
- [restored-tests](design/restored-tests.md): Tests that had been weakened.
