#include "control/primary/admission.h"

#include "base/log.h"
#include "base/probe.h"
#include "control/policy/formats.h"
#include "control/policy/history.h"
#include "control/policy/repair_plan.h"
#include "control/policy/roll/gates.h"
#include "control/primary/volume_witness.h"
#include "net/process_id.h"

namespace vrlog::control {
namespace {

// Returns an empty string if nothing shows that the disk has lost writes.
std::string describe_disk_rollback(const ClusterMetadata& metadata, const Register& request,
                                   const WalWitness* witness) {
  const NodeRegistration& node = request.node;
  if (metadata.lineage->is_disk_retired(node.disk_id))
    return fmt::format("the control group has retired disk_id={:#x}", node.disk_id);
  if (const NodeInfo* known = metadata.find_node(node.id);
      known != nullptr && known->disk_id == node.disk_id) {
    const auto generation = net::find_disk_generation(node.process_id, node.format_versions);
    const auto registered = net::find_disk_generation(known->process_id, known->format_versions);
    if (generation && registered && is_superseded(*generation, *registered)) {
      return fmt::format("the disk has generation={:#x}, but generation={:#x} has registered",
                         *generation, *registered);
    }
  }
  if (witness == nullptr) return {};
  if (std::string rollback =
          describe_volume_rollback(*witness, node.process_id, request.reports.node.volumes);
      !rollback.empty() || witness->disk_id != node.disk_id)
    return rollback;
  // Older formats have only the sums over the volumes.
  // The same process goes backwards if its machine resumes a snapshot that includes memory.
  const bool is_same_process = witness->process_id == node.process_id;
  const std::vector<std::uint64_t>& positions =
      is_same_process ? request.reports.node.wal_positions : request.boot_wal_positions;
  for (std::size_t shard = 0; shard < std::min(positions.size(), witness->positions.size());
       ++shard) {
    if (positions[shard] >= witness->positions[shard]) continue;
    return fmt::format(
        "shard {} {} at WAL position {}, but the control group has heard position {}", shard,
        is_same_process ? "is" : "booted", positions[shard], witness->positions[shard]);
  }
  return {};
}

}  // namespace

std::optional<SessionEnd> find_refusal(ClusterView& view, const Register& request,
                                       const WalWitness* witness) {
  const ClusterMetadata& metadata = view.get_metadata();
  const NodeRegistration& node = request.node;
  const NodeInfo* known = metadata.find_node(node.id);
  // A boot without one of the disks has a new DiskId, but only an empty node has no metadata.
  if (known != nullptr && known->state == NodeState::kDecommissioned &&
      (known->disk_id == node.disk_id || request.metadata_version != MetadataVersion{}) &&
      known->process_id != node.process_id) {
    return SessionEnd{
        .cause = SessionEndCause::kRefused,
        .reason = fmt::format(
            "node_id={0} is decommissioned; to add it again, run `vrlog node recommission {0}`, "
            "which keeps its records, or start it with an empty data directory",
            node.id)};
  }
  // A rollback wins its race with a finalize that has changed no group yet.
  if (const auto& pending = metadata.formats.pending_finalize;
      pending && node.format_versions.max < pending->version &&
      node.format_versions.max >= pending->previous_floor) {
    cancel_pending_finalize(view);
  }
  if (const Result<> result = check_build_versions(metadata, node.format_versions); !result) {
    return SessionEnd{.cause = SessionEndCause::kUnsupportedVersion,
                      .reason = result.error().message};
  }
  std::string rollback = describe_disk_rollback(metadata, request, witness);
  if (rollback.empty()) return std::nullopt;
  hit_probe<"control.disk_rollback_detected">();
  return SessionEnd{.cause = SessionEndCause::kDiskRollback, .reason = std::move(rollback)};
}

void register_process(ClusterView& view, const NodeRegistration& node) {
  const NodeInfo* known = view.get_metadata().find_node(node.id);
  NodeInfo info = known == nullptr ? NodeInfo{} : *known;
  NodeRegistration& registration = info;
  update_restart_expectation(view, info, node.process_id);
  if (registration == node && info.registration_version != MetadataVersion{}) {
    if (info.roll_step) store_step(view, node.id, *info.roll_step);
    return;
  }
  const bool has_new_disk = known != nullptr && known->disk_id != node.disk_id;
  if (has_new_disk) {
    hit_probe<"control.disk_replaced">();
    retire_disk(view, info.disk_id);
  }
  log_info(
      "event=node_registered node={} rack={:?} build_version={:?} build_id={:?} has_new_disk={}",
      node.id, node.rack, node.build_version, node.build_id, has_new_disk);
  // A build that has run during a digest mismatch may have caused it, so a return to that build
  // must not count as a rollback.
  const bool is_suspect = view.nodes_heard_during_mismatch.erase(node.id) > 0;
  if (info.build_id != node.build_id) info.previous_build_id = is_suspect ? "" : info.build_id;
  if (info.state == NodeState::kDecommissioned) info.state = NodeState::kActive;
  registration = node;
  info.registration_version = view.get_metadata().version + 1;
  // A drain waits for a restart of the machine, and the processes of an upgrade are none.
  if (!info.has_upgrade_permit()) info.is_draining = false;
  view.change_metadata({.nodes = {info}});
}

void record_memberships(ClusterView& view, const std::vector<GroupReport>& reports) {
  const ClusterMetadata& metadata = view.get_metadata();
  const auto is_registered = [&](const format::Member& member) {
    return metadata.nodes.contains(member.node);
  };
  MetadataDelta delta;
  for (const GroupReport& report : reports) {
    const Assignment* assignment = metadata.find_assignment(report.group);
    if (assignment == nullptr || report.membership.epoch <= assignment->membership.epoch ||
        report.membership.members.empty() ||
        metadata.is_displaced(report.group, report.membership) ||
        !std::ranges::all_of(report.membership.members, is_registered)) {
      continue;
    }
    Assignment& changed = delta.assignments[report.group] = *assignment;
    changed.membership = report.membership;
    changed.has_abandoned_move = false;
    // No primary ends this epoch before it has this delta, so none can make a dropped learner a
    // member. No later delta has that guarantee.
    changed.target_nodes = remove_stopped_learners(view, report.group, changed);
  }
  if (!delta.assignments.empty()) view.change_metadata(std::move(delta));
}

}  // namespace vrlog::control
