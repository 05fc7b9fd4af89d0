#pragma once

#include "base/disk_report.h"
#include "control/records.h"
#include "format/failure_codes.h"
#include "format/features.h"

// What a node tells the control primary. All of it is soft state.
namespace vrlog::control {

// kPending: a member changed its build, and the replicas have not compared digests since.
// kPendingInSync: the same, and in_sync_nodes are comparing theirs without the other members.
BOOST_DEFINE_FIXED_ENUM_CLASS(DigestState, std::uint8_t, kMatched, kPending, kMismatched,
                              kPendingInSync)

// Below this version, encode_message replaces state with kPending.
constexpr FormatVersion get_first_version(DigestState state) {
  return state == DigestState::kPendingInSync ? get_first_version(Feature::kPendingInSync)
                                              : format::kFormat1;
}

// From a primary that has committed the first entry of its view in membership.epoch.
struct GroupReport {
  GroupId group;
  LeaderEpoch leader_epoch;
  format::Membership membership;
  // The nodes whose members are voting and caught up, the primary included.
  std::vector<NodeId> in_sync_nodes;
  std::uint64_t stored_size = 0;
  // The group's active version.
  FormatVersion format_version = format::kFormat1;
  DigestState digest_state = DigestState::kMatched;
  // The feature in use that the previous format version cannot hold, if any.
  std::string revert_blocker;
  // The first offset that the primary cannot read, and that no other member has supplied.
  std::optional<Offset> first_lost_offset;

  bool operator==(const GroupReport&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("leader_epoch", self.leader_epoch);
    field("membership", self.membership);
    field("in_sync_nodes", self.in_sync_nodes);
    field("stored_size", self.stored_size);
    field("format_version", self.format_version);
    field("digest_state", self.digest_state);
    field("revert_blocker", self.revert_blocker);
    field("first_lost_offset", self.first_lost_offset, Feature::kFailureCodes);
  }
};

// One data directory of a process.
struct VolumeReport {
  // These two are fields of its storage::NodeRecord.
  std::uint64_t directory_id = 0;
  std::uint32_t restore_count = 0;
  // This boot has marked its replicas as restored.
  bool is_restored = false;
  // ShardStore::get_wal_position() of each shard, before the boot's first write and recently.
  std::vector<std::uint64_t> boot_positions;
  std::vector<std::uint64_t> positions;

  bool operator==(const VolumeReport&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("directory_id", self.directory_id);
    field("restore_count", self.restore_count);
    field("is_restored", self.is_restored);
    field("boot_positions", self.boot_positions);
    field("positions", self.positions);
  }
};

struct GroupTraffic {
  GroupId group;
  std::uint64_t rate = 0;

  bool operator==(const GroupTraffic&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("rate", self.rate);
  }
};

// The moving average of the bytes a second that clients append and fetch through one node. The sum
// over all nodes is the traffic of a group's primary, also while that changes.
struct TrafficReport {
  static constexpr std::size_t kMaxGroupCount = 32;

  // A vector, because each copy of the view copies the reports of all nodes on the event loop.
  std::vector<GroupTraffic> busiest_groups;
  // Of all other groups together.
  std::uint64_t other_rate = 0;

  bool operator==(const TrafficReport&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("busiest_groups", self.busiest_groups);
    field("other_rate", self.other_rate);
  }
};

// The last sample of a node's work.
struct LoadSample {
  ServiceSample service;
  // What the node's running state transfers have copied so far, and the rate of all its transfers.
  std::uint64_t transferred_size = 0;
  std::uint64_t transfer_bytes_per_second = 0;
  TrafficReport traffic;

  bool operator==(const LoadSample&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("service", self.service);
    field("transferred_size", self.transferred_size);
    field("transfer_bytes_per_second", self.transfer_bytes_per_second);
    field("traffic", self.traffic);
  }
};

struct NodeReport {
  // ShardStore::get_wal_position() of each shard, summed over the volumes. The values may be stale.
  std::vector<std::uint64_t> wal_positions;
  // The durable values of the node record.
  FormatVersion format_level = format::kFormat1;
  FormatVersion format_floor = format::kFormat1;
  // The latest metadata version for which the durable state of every local replica was found at its
  // topic's format_version, and a decommissioning node held no replica that it does not assign.
  MetadataVersion converted_version;
  bool is_disk_full = false;
  // The recent load, for the status page. Both are 0 when there was no append.
  std::uint32_t records_per_second = 0;
  std::uint32_t append_p99_us = 0;
  std::vector<VolumeReport> volumes;
  // Empty below Feature::kDiskReports, and until the node has measured its disks.
  std::vector<DiskReport> disks;
  std::optional<LoadSample> load;

  bool operator==(const NodeReport&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("wal_positions", self.wal_positions);
    field("format_level", self.format_level);
    field("format_floor", self.format_floor);
    field("converted_version", self.converted_version);
    field("is_disk_full", self.is_disk_full);
    field("records_per_second", self.records_per_second);
    field("append_p99_us", self.append_p99_us);
    field("volumes", self.volumes, Feature::kVolumePositions);
    field("disks", self.disks, Feature::kDiskReports);
    field("load", self.load, Feature::kFleetRolls);
  }
};

// From the NodeReport of a peer whose metadata is newer and has a lower floor. It is not encoded.
struct MissedRevert {
  MetadataVersion metadata_version;
  FormatVersion format_floor;
};

// Everything that a node reports, or what changed since its previous heartbeat.
struct ReportSet {
  NodeReport node;
  std::vector<GroupReport> groups;
  std::vector<GroupId> withdrawn_groups;
  // An empty reason clears the problem.
  std::map<GroupId, std::string> replica_problems;
  // The codes of replica_problems, except ReplicaProblem::kOther.
  std::map<GroupId, ReplicaProblem> problem_codes;

  static void visit_fields(auto& self, auto& field) {
    field("node", self.node);
    field("groups", self.groups);
    field("withdrawn_groups", self.withdrawn_groups);
    field("replica_problems", self.replica_problems);
    field("problem_codes", self.problem_codes, Feature::kFailureCodes);
  }
};

}  // namespace vrlog::control
