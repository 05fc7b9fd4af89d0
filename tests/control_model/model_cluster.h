#pragma once

#include "control/policy/cluster_view.h"
#include "control_model/assertions.h"

namespace vrlog::control {

// A ClusterView whose reports the test writes. Node n is in rack (n - 1) mod rack_count.
class ModelCluster {
 public:
  ModelCluster(std::uint32_t node_count, std::uint32_t rack_count);

  const ClusterMetadata& get_metadata() const { return view.get_metadata(); }
  Result<Json> try_operation(std::string_view name, const Json& arguments = {});
  Json call_operation(std::string_view name, const Json& arguments = {}) {
    return require_value(try_operation(name, arguments));
  }
  void create_topic(const std::string& name, std::uint32_t partition_count,
                    std::uint32_t replica_count);

  // Registers a new process of node.
  void start_node(std::uint32_t node, const std::string& build_id = "old",
                  std::uint16_t max_format_version = 1);
  void stop_node(std::uint32_t node);
  // Makes the targets of each group its members, and then calls report_groups.
  void finish_moves();
  // Reports each group with a live majority as served by its first live member, in its topic's
  // format.
  void report_groups();
  void change_report(GroupId group, Function<void(GroupReport&)> change);
  // Makes each live node report the format levels of the metadata.
  void report_format_levels();

  ClusterView view{{}, {}};
  std::map<GroupId, std::uint64_t> stored_sizes;

 private:
  std::uint32_t rack_count_;
  std::uint64_t process_count_ = 0;
  LeaderEpoch leader_epoch_;
};

inline constexpr GroupId kFirstGroup{kFirstUserTopic, 0};

inline Json request_permit(ModelCluster& cluster, std::uint32_t node,
                           const std::string& build_id = "new") {
  return cluster.call_operation("permit.request", {{"node_id", node}, {"build_id", build_id}});
}

}  // namespace vrlog::control
