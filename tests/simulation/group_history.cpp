#include "group_history.h"

#include "base/check.h"
#include "base/probe.h"

namespace vrlog::simulation {

namespace protocol = kafka::protocol;

void GroupHistory::observe_join(const Knowledge& before,
                                const protocol::JoinGroupResponse& response) {
  CHECK(response.generation >= before.generation,
        "consumer group: a member joined generation={} after generation={}", response.generation,
        before.generation);
  knowledge_.generation = std::max(knowledge_.generation, response.generation);
  Generation& generation =
      generations_.try_emplace(response.generation, Generation{response.leader_id}).first->second;
  std::vector<std::string> member_ids;
  member_ids.reserve(response.members.size());
  for (const protocol::JoinedMember& member : response.members)
    member_ids.push_back(member.member_id);
  if (generation.member_ids.empty()) generation.member_ids = member_ids;
  CHECK(generation.leader_id == response.leader_id &&
            (response.member_id != response.leader_id || generation.member_ids == member_ids),
        "consumer group: generation={} has two leaders or two member lists", response.generation);
}

std::vector<protocol::MemberAssignment> GroupHistory::assign_partitions(std::int32_t generation) {
  Generation& state = generations_.at(generation);
  std::vector<protocol::MemberAssignment> assignments;
  for (const std::string& member_id : state.member_ids) {
    std::string partitions;
    for (std::int32_t partition = 0; partition < get_partition_count(); ++partition) {
      if ((partition + generation) % state.member_ids.size() == assignments.size()) {
        partitions.push_back(static_cast<char>(partition));
      }
    }
    state.assignments[member_id] = partitions;
    assignments.push_back({member_id, Buffer::copy_from(to_bytes(partitions))});
  }
  return assignments;
}

void GroupHistory::observe_assignment(std::int32_t generation, const std::string& member_id,
                                      const Buffer& assignment) const {
  const auto& assignments = generations_.at(generation).assignments;
  CHECK(assignments.contains(member_id) && assignments.at(member_id) == to_string_view(assignment),
        "consumer group: member={} has an assignment that the leader of generation={} did not send",
        member_id, generation);
  if (assignments.size() > 1 && generation > 1) hit_probe<"simulator.group_rebalanced">();
}

std::int64_t GroupHistory::create_commit(std::int32_t partition, std::int32_t generation) {
  commits_.push_back({partition, generation});
  return std::ssize(commits_) - 1;
}

void GroupHistory::record_outcome(std::int64_t offset, bool is_stored) {
  Commit& commit = commits_.at(offset);
  CHECK(commit.is_stored.value_or(is_stored) == is_stored,
        "consumer group: the commit of offset={} was refused and is stored", offset);
  commit.is_stored = is_stored;
  std::int64_t& known_offset = knowledge_.offsets.at(commit.partition);
  if (is_stored) known_offset = std::max(known_offset, offset);
}

void GroupHistory::observe_commit(const Knowledge& before, std::int64_t offset) {
  CHECK(commits_.at(offset).generation >= before.generation,
        "consumer group: a member of generation={} committed during generation={}",
        commits_.at(offset).generation, before.generation);
  record_outcome(offset, true);
}

void GroupHistory::observe_refusal(std::int64_t offset) {
  hit_probe<"simulator.commit_fenced">();
  record_outcome(offset, false);
}

void GroupHistory::observe_fetch(const Knowledge& before, std::int32_t partition,
                                 std::int64_t offset) {
  CHECK(offset >= before.offsets.at(partition),
        "consumer group: partition={} went back from committed offset={} to offset={}", partition,
        before.offsets.at(partition), offset);
  if (offset < 0) return;
  CHECK(offset < std::ssize(commits_) && commits_[offset].partition == partition,
        "consumer group: partition={} has offset={}, which no member sent", partition, offset);
  record_outcome(offset, true);
}

}  // namespace vrlog::simulation
