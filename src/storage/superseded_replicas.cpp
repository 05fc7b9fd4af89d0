#include "storage/superseded_replicas.h"

#include "base/probe.h"
#include "storage/files.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {
namespace {

struct Candidate {
  const std::string* directory_path = nullptr;
  const RecoveredReplica* replica = nullptr;

  bool is_member_of(const format::Membership& membership) const {
    return replica->state && membership.contains(replica->state->identity);
  }
  bool is_empty_learner() const {
    return replica->state && !is_member_of(replica->state->membership) &&
           replica->state->checkpoint == format::CheckpointId{} && replica->entries.empty();
  }
};

format::Membership find_newest_membership(const std::vector<Candidate>& candidates) {
  format::Membership newest;
  for (const Candidate& candidate : candidates) {
    const std::optional<format::DurableState>& state = candidate.replica->state;
    if (state && (newest.members.empty() || state->membership.epoch > newest.epoch))
      newest = state->membership;
  }
  return newest;
}

// Orders the copies of one member.
auto get_progress(const Candidate& candidate) {
  const format::DurableState state = candidate.replica->state.value_or(format::DurableState{});
  Op head = std::max(state.log_head.op, state.checkpoint.entry.op);
  for (const format::Entry& entry : candidate.replica->entries) {
    if (entry.prepared_in == state.log_view) head = std::max(head, entry.op);
  }
  return std::tuple(state.membership.epoch, state.view, state.log_view, head);
}

// It omits the view, which a replica also raises while it waits and can start none.
auto get_log_progress(const Candidate& candidate) {
  const auto [epoch, view, log_view, head] = get_progress(candidate);
  return std::tuple(epoch, log_view, head);
}

// A restored copy that is ahead has served while the others were absent, which lack its promises.
bool is_ahead_of_other_copies(const Candidate& restored, const std::vector<Candidate>& candidates) {
  bool has_other_copy = false;
  for (const Candidate& other : candidates) {
    if (other.replica == restored.replica || !other.replica->state ||
        other.replica->state->identity != restored.replica->state->identity)
      continue;
    if (get_log_progress(other) >= get_log_progress(restored)) return false;
    has_other_copy = true;
  }
  return has_other_copy;
}

// Release 1.4.0 can leave two copies of one member without a move marker. Each is fresh only by its
// own witness, so an older one counts as an old disk.
auto rank_candidate(const Candidate& candidate, const std::vector<Candidate>& candidates,
                    const format::Membership& membership, bool has_moved_copy) {
  const RecoveredReplica& replica = *candidate.replica;
  const bool is_restored = replica.state && replica.state->damage.is_restored;
  // A moved copy can resume when its target's directory returns, so no empty learner replaces it.
  return std::tuple(replica.is_usable() && !(has_moved_copy && candidate.is_empty_learner()),
                    candidate.is_member_of(membership), !replica.is_moved,
                    !is_restored || is_ahead_of_other_copies(candidate, candidates),
                    replica.is_fresh, get_progress(candidate));
}

// Whether kept is undamaged, and is the current copy of other or has replaced it as a member.
bool has_replaced(const Candidate& kept, const Candidate& other) {
  if (!kept.replica->is_usable() || !other.replica->state) return false;
  const format::DurableState& state = *kept.replica->state;
  if (state.damage != format::LogDamage{}) return false;
  if (state.identity == other.replica->state->identity) {
    return kept.replica->is_fresh ||
           (other.replica->is_moved && get_progress(kept) >= get_progress(other));
  }
  return kept.is_member_of(state.membership) &&
         state.membership.epoch > other.replica->state->membership.epoch;
}

bool may_have_replaced(const Candidate& learner, const Candidate& member) {
  return learner.replica->is_usable() && member.replica->is_usable() &&
         learner.replica->state->identity != member.replica->state->identity &&
         learner.replica->state->damage == format::LogDamage{} &&
         !learner.is_member_of(learner.replica->state->membership) &&
         member.is_member_of(member.replica->state->membership);
}

Result<> remove_replica(io::Disk& disk, const DirectoryOptions& options, ShardImage& image,
                        const RecoveredReplica& replica, const SupersededReplica& evidence) {
  CHECK(options.release_superseded != nullptr, "group={}", replica.group);
  hit_probe<"storage.replica_superseded">();
  TRY(options.release_superseded(disk, get_replica_path(image.path, replica.group), replica,
                                 evidence));
  ReplicaImage& slot = image.replicas.at(replica.group);
  slot = {.slot = slot.slot, .is_removed = true, .is_changed = true};
  return {};
}

}  // namespace

SupersededReplicas find_superseded_replicas(std::span<DataDirectory> directories) {
  if (directories.size() == 1) return {};
  std::map<GroupId, std::vector<Candidate>> groups;
  for (DataDirectory& directory : directories) {
    for (RecoveredShard& shard : directory.shards) {
      for (RecoveredReplica& replica : shard.replicas) {
        groups[replica.group].push_back({&directory.options.path, &replica});
      }
    }
  }
  SupersededReplicas superseded;
  for (const auto& [group, candidates] : groups) {
    const format::Membership membership = find_newest_membership(candidates);
    const bool has_moved_copy =
        std::ranges::any_of(candidates, &RecoveredReplica::is_moved, &Candidate::replica);
    const Candidate& kept = *std::ranges::max_element(candidates, {}, [&](const Candidate& other) {
      return rank_candidate(other, candidates, membership, has_moved_copy);
    });
    bool has_standby = false;
    for (const Candidate& other : candidates) {
      if (&other == &kept) continue;
      SupersededReplica replica{group, other.is_empty_learner(), has_replaced(kept, other)};
      replica.is_standby = !replica.is_empty && !replica.is_replaced &&
                           may_have_replaced(other, kept) && !std::exchange(has_standby, true);
      superseded[*other.directory_path].push_back(replica);
    }
  }
  return superseded;
}

Result<> remove_superseded_replicas(io::Disk& disk, DataDirectory& directory,
                                    const std::vector<SupersededReplica>& replicas) {
  if (replicas.empty()) return {};
  for (RecoveredShard& shard : directory.shards) {
    ShardImage& image = *shard.image;
    for (const SupersededReplica& replica : replicas) {
      if (replica.is_standby) continue;
      const GroupId group = replica.group;
      const auto found =
          std::ranges::lower_bound(shard.replicas, group, {}, &RecoveredReplica::group);
      if (found != shard.replicas.end() && found->group == group)
        TRY(remove_replica(disk, directory.options, image, *found, replica));
    }
    const auto is_removed = [&](GroupId group) { return image.replicas.at(group).is_removed; };
    std::erase_if(shard.replicas, [&](const auto& replica) { return is_removed(replica.group); });
    std::erase_if(image.scan.entries,
                  [&](const ScannedEntry& scanned) { return is_removed(scanned.entry.group); });
  }
  return {};
}

}  // namespace vrlog::storage
