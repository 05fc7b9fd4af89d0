#include "node/admin/metrics.h"

#include <nlohmann/json.hpp>

#include "node/admin/metric_set.h"
#include "node/node_status.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;

void add_client_metrics(MetricSet& set, const kafka::ServerStatistics& kafka,
                        const RouterStatistics& router) {
  set.add_histogram("append_latency_seconds", "From a batch's dispatch to its acknowledgement.",
                    kafka.append_latency);
  set.add_counter("appended_records", "Records acknowledged.", kafka.appended_record_count);
  set.add_counter("appended_batches", "Batches acknowledged.", kafka.appended_batch_count);
  set.add_counter("appended_bytes", "Bytes acknowledged.", kafka.appended_byte_count);
  set.add_counter("refused_batches", "Batches answered with an error.", kafka.refused_batch_count);
  set.add_counter("client_hints", "Requests refused to move a client off a node.",
                  kafka.hint_count);
  set.add_counter("fetched_bytes", "Record bytes sent to consumers.", kafka.fetched_byte_count);
  set.add_counter("client_requests", "Kafka requests.", kafka.request_count);
  set.add_gauge("client_connections", "Open Kafka connections.", kafka.connection_count);
  set.add_gauge("client_buffer_bytes", "Memory held by Kafka requests and responses.",
                kafka.incomplete_input_size + kafka.pending_append_size + kafka.output_size);
  set.add_counter("client_refused_connections", "Connections beyond the limit.",
                  kafka.refused_connection_count);
  set.add_counter("client_moved_connections", "Connections that moved to another event loop.",
                  kafka.detached_connection_count);
  set.add_counter("client_aborted_connections", "Connections that the node closed.",
                  kafka.aborted_connection_count);
  set.add_counter("authentication_failures", "Failed SASL exchanges.",
                  kafka.failed_authentication_count);
  set.add_counter("client_tls_failures", "Failed TLS handshakes of Kafka clients.",
                  kafka.failed_handshake_count);
  set.add_counter("deferred_requests", "Large Produce requests that waited for their turn.",
                  kafka.deferred_request_count);
  set.add_counter("throttled_requests", "Requests that exceeded a quota.",
                  kafka.throttled_request_count);
  set.add_counter("access_denials", "Requests that lacked a right.", kafka.denied_access_count);
  set.add_counter("forwarded_requests", "Requests passed to a primary on another node.",
                  router.forwarded_request_count);
  set.add_counter("unroutable_requests", "Requests that reached no primary.",
                  router.failed_request_count);
}

void add_peer_metrics(MetricSet& set, const net::PeerStatistics& peers) {
  set.add_gauge("peer_connections", "Open connections to other nodes.", peers.connection_count);
  set.add_counter("peer_sent_bytes", "Bytes sent to other nodes.", peers.sent_bytes);
  set.add_counter("peer_received_bytes", "Bytes received from other nodes.", peers.received_bytes);
  set.add_counter("peer_disconnections", "Peer connections that ended.", peers.disconnection_count);
  set.add_counter("peer_refusals", "Refused peer handshakes.", peers.refusal_count);
  set.add_counter("peer_invalid_frames", "Frames that did not decode.", peers.invalid_frame_count);
}

void add_replica_metrics(MetricSet& set, const replica::ReplicaTotals& replicas,
                         const replica::TransferStatistics& transfers) {
  for (const vsr::Role role : {vsr::Role::kPrimary, vsr::Role::kBackup, vsr::Role::kViewChange,
                               vsr::Role::kRecovering, vsr::Role::kLearner}) {
    set.add_gauge("replicas", "Replicas on this node.",
                  replicas.counts_by_role.contains(role) ? replicas.counts_by_role.at(role) : 0,
                  fmt::format("role={:?}", get_role_name(role)));
  }
  for (const auto& [node, count] : replicas.unproven_counts_by_awaited_node) {
    set.add_gauge("unproven_replicas",
                  "Replicas that wait for a member to prove their disk current.", count,
                  node == NodeId{} ? "" : fmt::format("awaited_node=\"{}\"", node));
  }
  const vsr::ReplicaStatistics& counters = replicas.counters;
  set.add_gauge("stored_bytes", "Retained record bytes.", replicas.stored_bytes);
  set.add_gauge("lag_entries", "Log entries that are known and not applied yet.",
                replicas.unapplied_entry_count);
  set.add_gauge("leaderless_replicas", "Members of partitions that reach no serving primary.",
                replicas.leaderless_replica_count);
  set.add_gauge("damaged_replicas", "Replicas that await repair.", replicas.damaged_replica_count);
  set.add_gauge("forked_replicas", "Replicas that have stopped at a fork.",
                replicas.forked_replica_count);
  set.add_counter("committed_entries", "Log entries committed.", counters.committed_entry_count);
  set.add_counter("fetched_entries", "Entries fetched from peers.", counters.fetched_entry_count);
  set.add_counter("view_changes", "View changes, handovers included.", counters.view_change_count);
  set.add_counter("handovers", "Planned handovers of a primary.", counters.handover_count);
  set.add_counter("reconfigurations", "Membership changes.", counters.reconfiguration_count);
  set.add_counter("offset_reservations", "Offset blocks reserved.",
                  counters.offset_reservation_count);
  set.add_counter("checksum_mismatches", "Entries whose checksum differed from a peer's.",
                  counters.checksum_mismatch_count);
  set.add_counter("state_transfers", "Replicas copied from a peer.",
                  transfers.state_transfer_count);
  set.add_counter("transferred_bytes", "Bytes of state transfer.", transfers.transferred_bytes);
  set.add_counter("scrub_passes", "Scrubber passes over a shard.", transfers.scrub_pass_count);
}

void add_storage_metrics(MetricSet& set, const storage::StorageStatistics& storage,
                         const storage::SegmentStatistics& segments) {
  set.add_histogram("wal_write_latency_seconds", "Durable WAL writes.", storage.wal_write_latency);
  set.add_histogram("durable_record_latency_seconds", "Writes of all copies of durable records.",
                    storage.record_batch_latency);
  set.add_counter("wal_written_bytes", "Bytes written to the WAL.", storage.wal_written_bytes);
  set.add_counter("wal_entries", "Entries written to the WAL.", storage.wal_entry_count);
  set.add_counter("wal_stalls", "Writes that waited for space in the WAL.", storage.wal_full_count);
  set.add_gauge("wal_used_bytes", "WAL bytes that are in use.", storage.wal_used_bytes);
  set.add_counter("durable_record_writes", "Durable records written.", storage.state_write_count);
  set.add_counter("checkpoints", "Checkpoints written.", storage.checkpoint_count);
  set.add_counter("checkpoint_log_syncs", "Batches written to the checkpoint log.",
                  storage.checkpoint_batch_count);
  set.add_counter("checkpoint_log_written_bytes", "Bytes written to the checkpoint log.",
                  storage.checkpoint_log_written_bytes);
  set.add_counter("damaged_files", "Damaged checkpoints, record files and WAL ranges found.",
                  storage.damaged_file_count);
  set.add_counter("segment_written_bytes", "Bytes written to segments.", segments.written_bytes);
  set.add_counter("segment_writes", "Writes to segment files.", segments.write_count);
  set.add_counter("segment_syncs", "Syncs of segment files.", segments.sync_count);
  set.add_counter("segment_read_bytes", "Bytes read from segment files.", segments.file_read_bytes);
  set.add_counter("deleted_segments", "Segments deleted.", segments.deleted_segment_count);
  set.add_counter("scrubbed_bytes", "Bytes that the scrubber verified.", segments.scrubbed_bytes);
  set.add_counter("damaged_ranges", "Damaged segment ranges found.", segments.damaged_range_count);
  set.add_counter("compaction_passes", "Compaction passes that have ended.",
                  segments.compaction_pass_count);
  set.add_counter("compaction_failures", "Compaction passes that were postponed.",
                  segments.compaction_failure_count);
  set.add_counter("compaction_input_bytes", "Bytes that compaction has examined.",
                  segments.compaction_input_bytes);
  set.add_counter("compaction_removed_bytes", "Bytes that compaction has removed.",
                  segments.compaction_removed_bytes);
  set.add_counter("repaired_bytes", "Segment bytes repaired from peers.", segments.repaired_bytes);
}

std::string format_node_metrics(const NodeStatistics& statistics) {
  MetricSet set;
  for (const ShardStatistics& shard : statistics.shards) {
    add_client_metrics(set, shard.kafka, shard.router);
    add_peer_metrics(set, shard.peers);
    add_replica_metrics(set, shard.replicas, shard.transfers);
    add_storage_metrics(set, shard.storage, shard.segments);
  }
  set.add_histogram("event_loop_iteration_seconds", "Iterations of the event loops, without waits.",
                    statistics.iteration_durations);
  Duration transaction_age{};
  for (const ShardStatistics& shard : statistics.shards)
    transaction_age = std::max(transaction_age, shard.oldest_transaction_age);
  set.add_gauge("oldest_transaction_age_seconds",
                "The oldest open transaction in a partition that this node leads.",
                transaction_age / 1s);
  set.add_gauge("disk_full", "1 if appends are refused for lack of disk space.",
                std::ranges::any_of(statistics.shards, &ShardStatistics::is_disk_full));
  for (const replica::VolumeStatus& volume : statistics.volumes) {
    const std::string labels = fmt::format("data_directory={:?}", volume.path);
    set.add_gauge("disk_failed", "1 if the node runs without this data directory.",
                  !volume.failure.empty(), labels);
    set.add_gauge("disk_replicas", "Replicas in this data directory.", volume.replica_count,
                  labels);
    if (volume.report) {
      set.add_gauge("disk_seconds_until_full",
                    "Time until this data directory refuses appends at its recent rate.",
                    volume.report->seconds_until_full.value_or(UINT32_MAX), labels);
    }
  }
  for (const auto& [problem, name] : kNodeProblemNames) {
    set.add_gauge(
        "node_problem", "1 while the node has this problem.", statistics.problems.contains(problem),
        fmt::format(R"(problem="{}",fails_appends="{}")", name, can_fail_appends(problem)));
  }
  set.add_gauge("control_connected", "1 if the node is registered with a control primary.",
                statistics.control_primary != NodeId{});
  set.add_gauge("format_version", "The cluster's active format version.",
                statistics.metadata->formats.level.value);
  return set.format_text();
}

std::string format_usage_metrics(const NodeUsage& usage) {
  MetricSet set;
  for (const auto& [topic, traffic] : usage.topic_traffic) {
    const std::string label = format_label("topic", topic);
    set.add_counter("topic_appended_bytes", "Bytes acknowledged.", traffic.appended_bytes, label);
    set.add_counter("topic_appended_records", "Records acknowledged.", traffic.appended_records,
                    label);
    set.add_counter("topic_fetched_bytes", "Record bytes sent to consumers.", traffic.fetched_bytes,
                    label);
  }
  for (const auto& [topic, size] : usage.topic_sizes) {
    set.add_gauge("topic_stored_bytes", "Retained record bytes of this node's replicas.", size,
                  format_label("topic", topic));
  }
  for (const auto& [lag, group_id] : usage.lags.groups) {
    set.add_gauge("consumer_group_lag_records", "Records after the group's committed offsets.", lag,
                  format_label("group", group_id));
  }
  for (const TopicLag& row : usage.lags.topics) {
    const std::string labels =
        format_label("group", row.group_id) + "," + format_label("topic", row.topic);
    set.add_gauge("consumer_group_topic_lag_records", "The group's lag in one topic.", row.lag,
                  labels);
    if (!row.age) continue;
    set.add_gauge("consumer_group_topic_lag_seconds",
                  "The age of the oldest record after the group's committed offsets.",
                  std::chrono::duration<double>(*row.age).count(), labels);
  }
  set.add_gauge("consumer_group_lag_complete", "0 if lags omit a partition that did not answer.",
                usage.lags.is_complete);
  return set.format_text();
}

// A gauge whose value is a field of a response: a number, a boolean or the size of an array.
struct StatusGauge {
  const char* name;
  const char* key;
  const char* help;
};

constexpr auto kStatusGauges = std::to_array<StatusGauge>({
    {"cluster_nodes", "node_count", "Nodes in the cluster."},
    {"cluster_live_nodes", "live_node_count", "Nodes that are up."},
    {"cluster_groups", "group_count", "Replication groups."},
    {"cluster_unhealthy_groups", "unhealthy_group_count",
     "Groups that lack a member or a primary."},
    {"cluster_unavailable_groups", "unavailable_group_count", "Groups that lack a primary."},
    {"cluster_moving_groups", "moving_group_count", "Groups whose members are changing."},
    {"cluster_rebuild_shortfall_bytes", "rebuild_shortfall_bytes",
     "Bytes of the replicas that wait for disk space."},
    {"cluster_node_loss_shortfall_bytes", "node_loss_shortfall_bytes",
     "Disk space that a rebuild of the largest node would lack."},
    {"cluster_rack_loss_shortfall_bytes", "rack_loss_shortfall_bytes",
     "Disk space that a rebuild of the largest rack would lack."},
    {"cluster_restart_safe", "is_restart_safe", "1 if it is safe to restart the next node."},
    {"cluster_builds", "builds", "Distinct builds that nodes run."},
    {"cluster_blocked_builds", "blocked_builds", "Builds that failed and get no permit."},
    {"cluster_permit_waiters", "waiting_nodes", "Nodes that wait for a restart permit."},
    {"cluster_roll_paused", "is_paused", "1 if no restart permits are granted."},
    {"cluster_digest_mismatches", "digest_mismatches", "Groups whose replicas' states differ."},
});

// Each gauge is 0 while there is no such work.
void add_progress_metrics(MetricSet& set, const Json& status) {
  if (!status.contains("nodes")) return;
  const Json roll = status.value("roll", Json());
  const bool is_rolling = roll.is_object() && roll.at("is_active");
  const auto get_roll_value = [&](const char* key) {
    return is_rolling && roll.at(key).is_number() ? roll.at(key).get<double>() : 0;
  };
  set.add_gauge("cluster_roll_nodes", "Nodes of the active roll.", get_roll_value("node_count"));
  set.add_gauge("cluster_roll_finished_nodes", "Nodes that the active roll has finished.",
                get_roll_value("finished_node_count"));
  set.add_gauge("cluster_roll_remaining_seconds", "The estimated rest of the active roll.",
                get_roll_value("remaining_ms") / 1000);
  double remaining_size = 0;
  double remaining_ms = 0;
  for (const Json& node : status.at("nodes")) {
    if (!node.contains("transfer")) continue;
    remaining_size += node.at("transfer").at("remaining_bytes").get<double>();
    remaining_ms = std::max(remaining_ms, node.at("transfer").at("remaining_ms").get<double>());
  }
  set.add_gauge("cluster_transfer_remaining_bytes",
                "Bytes that refills and started moves still copy.", remaining_size);
  set.add_gauge("cluster_transfer_remaining_seconds", "The estimated rest of the longest of them.",
                remaining_ms / 1000);
}

std::string format_cluster_metrics(const Json& status) {
  MetricSet set;
  for (const auto& [name, key, help] : kStatusGauges) {
    const Json value = status.value(key, Json());
    if (value.is_number()) set.add_gauge(name, help, value.get<double>());
    if (value.is_boolean()) set.add_gauge(name, help, value.get<bool>());
    if (value.is_array()) set.add_gauge(name, help, value.size());
  }
  add_progress_metrics(set, status);
  return set.format_text();
}

// Merges the responses of operations into status. A failed operation adds nothing.
void merge_responses(Node& node, std::span<const char* const> operations, Json status,
                     Function<void(const Json&)> on_done) {
  if (operations.empty()) {
    on_done(status);
    return;
  }
  node.call_admin(operations[0], Json::object(),
                  [=, &node, on_done = std::move(on_done)](Result<Json> response) mutable {
                    if (response) status.update(*response);
                    merge_responses(node, operations.subspan(1), status, std::move(on_done));
                  });
}

void collect_fixed_metrics(Node& node, NodeId node_id, Function<void(std::string)> on_done) {
  static constexpr std::array kOperations{"cluster.status", "upgrade.status"};
  node.collect_statistics(
      [=, &node, on_done = std::move(on_done)](NodeStatistics statistics) mutable {
        // Only the control primary exports the cluster's gauges, so that a scrape of the whole
        // fleet computes them once.
        const std::size_t count = statistics.control_primary == node_id ? kOperations.size() : 0;
        merge_responses(
            node, std::span(kOperations).first(count), Json::object(),
            [text = format_node_metrics(statistics), on_done = std::move(on_done)](
                const Json& status) mutable { on_done(text + format_cluster_metrics(status)); });
      });
}

}  // namespace

void collect_metrics(Node& node, NodeId node_id, Function<void(std::string)> on_done) {
  node.collect_usage([=, &node, on_done = std::move(on_done)](const NodeUsage& usage) mutable {
    collect_fixed_metrics(node, node_id,
                          [usage_text = format_usage_metrics(usage), on_done = std::move(on_done)](
                              const std::string& text) mutable { on_done(text + usage_text); });
  });
}

}  // namespace vrlog::node
