#pragma once

#include <map>
#include <vector>

#include "kafka/protocol/group_membership.h"

namespace vrlog::simulation {

// What the members of one consumer group have sent and received. A violation aborts the process.
class GroupHistory {
 public:
  // What the members knew when a request was sent. Its response must not be older.
  struct Knowledge {
    std::int32_t generation = -1;
    // By partition, the highest offset that was acknowledged or fetched.
    std::vector<std::int64_t> offsets;
  };

  explicit GroupHistory(std::size_t partition_count)
      : knowledge_{.offsets = std::vector<std::int64_t>(partition_count, -1)} {}

  const Knowledge& get_knowledge() const { return knowledge_; }
  std::int32_t get_partition_count() const {
    return static_cast<std::int32_t>(knowledge_.offsets.size());
  }

  void observe_join(const Knowledge& before, const kafka::protocol::JoinGroupResponse& response);
  // Returns the assignments that the leader of generation sends: one byte for each partition.
  std::vector<kafka::protocol::MemberAssignment> assign_partitions(std::int32_t generation);
  void observe_assignment(std::int32_t generation, const std::string& member_id,
                          const Buffer& assignment) const;

  // Returns the offset to commit, which is higher than any earlier one.
  std::int64_t create_commit(std::int32_t partition, std::int32_t generation);
  void observe_commit(const Knowledge& before, std::int64_t offset);
  // The coordinator has found the member or its generation outdated.
  void observe_refusal(std::int64_t offset);
  void observe_fetch(const Knowledge& before, std::int32_t partition, std::int64_t offset);

 private:
  struct Generation {
    std::string leader_id;
    // Empty until the leader has its response.
    std::vector<std::string> member_ids;
    std::map<std::string, std::string> assignments;
  };

  struct Commit {
    std::int32_t partition = 0;
    std::int32_t generation = 0;
    // Absent while the outcome is unknown.
    std::optional<bool> is_stored;
  };

  void record_outcome(std::int64_t offset, bool is_stored);

  Knowledge knowledge_;
  std::map<std::int32_t, Generation> generations_;
  // Indexed by offset.
  std::vector<Commit> commits_;
};

}  // namespace vrlog::simulation
