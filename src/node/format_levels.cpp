#include "node/format_levels.h"

#include <atomic>

#include "base/log.h"
#include "control/metadata_changes.h"
#include "control/policy/formats.h"
#include "node/replica_scan.h"
#include "partition/partition.h"

namespace vrlog::node {
namespace {

struct ShardReport {
  storage::WalPosition wal_position = 0;
  bool is_disk_full = false;
  // Every replica's durable record and checkpoint are at its topic's format version.
  bool is_converted = false;
  FormatVersion newest_version;
  // The WAL holds a version below all active ones. A release that has dropped it refuses the disk.
  bool has_older_writes = false;
  // The terms of wal_position whose volumes still work, by directory_id.
  std::map<std::uint64_t, storage::WalPosition> volume_positions;

  bool can_purge_older_writes() const { return has_older_writes && is_converted; }
};

bool has_unapplied_format_change(const vsr::Replica& protocol) {
  Op op = protocol.get_applied_id().op;
  while (const format::Entry* entry = protocol.find_entry(++op)) {
    if (entry->kind == format::EntryKind::kSetFormat) return true;
  }
  return false;
}

// A standby, or a replica that moves between volumes, does not run but can start at any time.
bool has_unconverted_closed_replica(replica::ReplicaSet& set,
                                    const control::ClusterMetadata& metadata) {
  const FormatVersion version = control::get_active_versions(metadata).min;
  return std::ranges::any_of(
      set.get_context().store.list_states_below(version), [&](GroupId group) {
        const control::Assignment* assignment = metadata.find_assignment(group);
        return set.find_replica(group) == nullptr &&
               (assignment == nullptr || !assignment->is_sealed);
      });
}

// Returns whether the releases without Feature::kCompaction can read the replica's segments, if its
// format admits them. Otherwise it starts to convert the segments.
bool convert_segments(replica::HostedReplica& replica) {
  auto* partition = dynamic_cast<partition::Partition*>(&replica.get_machine());
  if (partition == nullptr ||
      has_feature(replica.get_protocol().get_durable_state().format_version, Feature::kCompaction))
    return true;
  if (replica.is_installing()) return false;
  const std::optional<bool> has_gap = partition->poll_expired_gap();
  if (has_gap == true && !replica.get_checkpointer().is_busy())
    replica.get_checkpointer().rewrite_checkpoint();
  return has_gap == false;
}

// What a scan of a shard's replicas has found so far.
struct Conversion {
  void add_replica(replica::HostedReplica& replica, const control::ClusterMetadata& metadata) {
    const control::Topic* topic = metadata.find_topic(replica.get_group().topic);
    const format::DurableState& state = replica.get_protocol().get_durable_state();
    // A sealed group may never commit again, so finalize leaves it at its version.
    if (topic != nullptr && state.is_sealed && state.format_version < topic->format_version) {
      lowest_version = std::min(lowest_version, state.format_version);
      return;
    }
    if (topic == nullptr || state.format_version != topic->format_version ||
        state.checkpoint.entry.op < replica.get_format_change_op() ||
        has_unapplied_format_change(replica.get_protocol()) || replica.get_protocol().get_fork() ||
        !convert_segments(replica)) {
      is_complete = false;
    }
    const control::NodeInfo* node = metadata.find_node(state.identity.node);
    const control::Assignment* assignment = metadata.find_assignment(state.group);
    if (node != nullptr && node->state == control::NodeState::kDecommissioning &&
        assignment != nullptr && !assignment->includes_node(node->id)) {
      is_complete = false;
    }
  }

  bool is_complete = false;
  FormatVersion lowest_version;
};

ShardReport make_shard_report(Shard& shard, const Conversion& conversion) {
  const ShardReplicas* replicas = shard.get_replicas();
  if (replicas == nullptr) return {};
  ShardReport report{replicas->get_wal_position(), replicas->are_all_disks_full(),
                     conversion.is_complete};
  replicas->for_each_set([&](replica::ReplicaSet& set) {
    const storage::ShardStore& store = set.get_context().store;
    report.newest_version = std::max(report.newest_version, store.get_newest_version());
    report.has_older_writes |= store.has_writes_below(conversion.lowest_version);
    report.volume_positions[store.get_directory_id()] = store.get_wal_position();
  });
  return report;
}

void collect_shard_report(Shard& shard,
                          const std::shared_ptr<const control::ClusterMetadata>& metadata,
                          bool should_check_conversion, Function<void(ShardReport)> on_done) {
  if (shard.get_replicas() == nullptr) return on_done({});
  const auto conversion = std::make_shared<Conversion>();
  conversion->lowest_version = control::get_active_versions(*metadata).min;
  ShardReport report = make_shard_report(shard, *conversion);
  if (!should_check_conversion && !report.has_older_writes) return on_done(std::move(report));
  conversion->is_complete = !shard.get_replicas()->search_sets(
      [&](replica::ReplicaSet& set) { return has_unconverted_closed_replica(set, *metadata); });
  scan_replicas(
      shard,
      [conversion, metadata](replica::HostedReplica& replica, const auto& /*set*/) {
        conversion->add_replica(replica, *metadata);
      },
      [&shard, conversion, on_done = std::move(on_done)](bool is_complete) mutable {
        conversion->is_complete &= is_complete;
        on_done(make_shard_report(shard, *conversion));
      });
}

// Returns whether replicas that are converted for previous are also converted for metadata.
bool requires_same_state(const control::ClusterMetadata& previous,
                         const control::ClusterMetadata& metadata, NodeId local_node) {
  const control::NodeInfo* node = metadata.find_node(local_node);
  return !control::has_changed_topic(previous, metadata) && previous.lineage == metadata.lineage &&
         previous.formats.change_version == metadata.formats.change_version && node != nullptr &&
         node->state == control::NodeState::kActive;
}

}  // namespace

FormatLevels::FormatLevels(const ShardSet& shards, const ShardSet& all_shards,
                           storage::MirroredNodeStore& store, control::NodeReport report)
    : shards_(shards), all_shards_(all_shards), store_(store), report_(std::move(report)) {
  report_.format_level = store.get_record().format_level;
  report_.format_floor = store.get_record().format_floor;
}

void FormatLevels::poll_shards(std::shared_ptr<const control::ClusterMetadata> metadata) {
  latest_metadata_ = metadata;
  if (std::exchange(is_busy_, true)) return;
  if (converted_metadata_ && converted_metadata_->version == report_.converted_version &&
      requires_same_state(*converted_metadata_, *metadata,
                          shards_.shards.front()->get_options().node_id)) {
    report_.converted_version = metadata->version;
    converted_metadata_ = metadata;
  }
  const auto handle_reports = [this, metadata](const std::vector<ShardReport>& reports) {
    for (std::size_t index = 0; index < reports.size(); ++index) {
      report_.wal_positions[index] =
          std::max(report_.wal_positions[index], reports[index].wal_position);
      for (control::VolumeReport& volume : report_.volumes) {
        const auto position = reports[index].volume_positions.find(volume.directory_id);
        if (position != reports[index].volume_positions.end())
          volume.positions[index] = std::max(volume.positions[index], position->second);
      }
    }
    report_.is_disk_full = std::ranges::any_of(reports, &ShardReport::is_disk_full);
    const bool is_converted = std::ranges::all_of(reports, &ShardReport::is_converted);
    const control::FormatState& formats = metadata->formats;
    // A rollback can race with finalize and leave this build metadata with a floor above its range.
    // The control group resolves that when the node registers.
    const bool can_follow = metadata->cluster_id != ClusterId{} &&
                            store_.get_supported_versions().contains(formats.floor) &&
                            store_.get_supported_versions().contains(formats.level);
    // A peer that missed a revert can send newer entries. They hold the floor up until a purge.
    FormatVersion floor = std::max(formats.floor, report_.format_floor);
    for (const ShardReport& report : reports) floor = std::max(floor, report.newest_version);
    if (can_follow && (floor > report_.format_floor || formats.level != report_.format_level)) {
      set_levels(formats.level, floor);
    } else if (can_follow && formats.floor < report_.format_floor && is_converted) {
      purge_shards(formats.floor);
    } else if (std::ranges::any_of(reports, &ShardReport::can_purge_older_writes)) {
      purge_shards(report_.format_floor);
    } else {
      if (is_converted && formats.level == report_.format_level) {
        report_.converted_version = metadata->version;
        converted_metadata_ = metadata;
      }
      is_busy_ = false;
    }
  };
  // The check visits every replica, and only these cases and older writes use its result.
  const bool should_check_conversion = report_.converted_version != metadata->version ||
                                       metadata->formats.floor < report_.format_floor;
  shards_.collect_from_all<ShardReport>(
      [metadata, should_check_conversion](Shard& shard, Function<void(ShardReport)> on_report) {
        collect_shard_report(shard, metadata, should_check_conversion, std::move(on_report));
      },
      lifetime_.guard_callback(handle_reports));
}

void FormatLevels::set_levels(FormatVersion level, FormatVersion floor) {
  store_.set_format_levels(level, floor, [=, this] {
    log_info("event=format_levels_changed level={} floor={}", level, floor);
    all_shards_.post_to_all([level](Shard& shard) { shard.set_format_level(level); });
    report_.format_level = level;
    report_.format_floor = floor;
    is_busy_ = false;
    poll_shards(latest_metadata_);
  });
}

void FormatLevels::purge_shards(FormatVersion floor) {
  report_.converted_version = {};
  const auto purged_count = std::make_shared<std::atomic<std::size_t>>();
  const auto purge = [floor, purged_count](Shard& shard, Task on_done) {
    if (shard.get_replicas() == nullptr) return;
    shard.get_replicas()->purge_newer_formats(
        floor, [purged_count, on_done = std::move(on_done)](bool is_purged) mutable {
          if (is_purged) ++*purged_count;
          on_done();
        });
  };
  shards_.run_on_all(purge, lifetime_.guard_callback([=, this] {
    is_busy_ = *purged_count == shards_.shards.size() && floor < report_.format_floor;
    if (is_busy_) set_levels(report_.format_level, floor);
  }));
}

}  // namespace vrlog::node
