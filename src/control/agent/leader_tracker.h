#pragma once

#include "control/agent/metadata_cache.h"
#include "control/leader_table.h"

namespace vrlog::control {

// A node's leader table. It publishes changes once an iteration, and can fill the table with no
// control primary by asking the replicas' nodes.
class LeaderTracker {
 public:
  LeaderTracker(AgentContext& context, const MetadataCache& cache)
      : context_(context), cache_(cache) {}

  const LeaderTable& get_table() const { return table_; }
  void merge_leader(const LeaderInfo& leader);
  void remove_deleted_topics() { table_.remove_deleted_topics(cache_.get_latest()); }
  // Asks the last known leader of group, and the other replicas' nodes if that one no longer leads.
  void look_up_leader(GroupId group);

 private:
  struct Lookup {
    MonotonicTime next_time;
    bool was_contacted = false;
    bool is_pending = false;
    // The groups whose other replicas are asked unless the pending answer lists them.
    std::set<GroupId> expected_groups;
    // The groups in the last answer.
    std::set<GroupId> led_groups;
  };

  void query_replicas(GroupId group);
  bool try_charge_contact(NodeId node);
  void query_node(NodeId node);
  void handle_answer(NodeId node, const Result<ReportSet>& reports);
  void publish_changes();

  AgentContext& context_;
  const MetadataCache& cache_;
  LeaderTable table_;
  std::set<GroupId> changed_groups_;
  std::map<NodeId, Lookup> lookups_;
  // No node is asked for the first time before this.
  MonotonicTime next_contact_time_ = MonotonicTime::min();
  Lifetime lifetime_;
};

}  // namespace vrlog::control
