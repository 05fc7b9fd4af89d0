#include "control_model/model_cluster.h"

#include "base/log.h"
#include "control/admin/operations.h"
#include "control/policy/placement.h"
#include "control/primary/admission.h"
#include "control_model/missing_references.h"

namespace vrlog::control {

ModelCluster::ModelCluster(std::uint32_t node_count, std::uint32_t rack_count)
    : rack_count_(rack_count) {
  set_log_level(LogLevel::kOff);
  view.control_primary = NodeId{1};
  view.change_metadata({.cluster_id = ClusterId{1}});
  for (std::uint32_t node = 1; node <= node_count; ++node) start_node(node);
  const std::vector control_nodes{NodeId{1}, NodeId{2}, NodeId{3}};
  view.change_metadata({.topics = {{.id = kControlTopic,
                                    .name = std::string(kControlTopicName),
                                    .replica_count = 3}},
                        .assignments = {{kControlGroup, make_founding_assignment(
                                                            get_metadata(), kControlGroup,
                                                            control_nodes, format::kFormat1)}}});
  report_groups();
}

Result<Json> ModelCluster::try_operation(std::string_view name, const Json& arguments) {
  view.now += 1ms;
  const MetadataVersion version = get_metadata().version;
  const Result<std::string> result = run_operation(view, name, serialize_json(arguments));
  EXPECT_TRUE(result || get_metadata().version == version) << name << " failed after a change";
  if (get_metadata().version != version) {
    EXPECT_THAT(list_missing_references(get_metadata()), testing::IsEmpty()) << "after " << name;
  }
  return result.and_then(parse_json);
}

void ModelCluster::create_topic(const std::string& name, std::uint32_t partition_count,
                                std::uint32_t replica_count) {
  call_operation("topic.create",
                 {{"name", name}, {"partitions", partition_count}, {"replicas", replica_count}});
  report_groups();
}

void ModelCluster::start_node(std::uint32_t node, const std::string& build_id,
                              std::uint16_t max_format_version) {
  register_process(view,
                   {.id = NodeId{node},
                    .disk_id = DiskId{node},
                    .process_id = net::ProcessId{++process_count_},
                    .rack = fmt::format("rack-{}", (node - 1) % rack_count_),
                    .build_id = build_id,
                    .format_versions = {format::kFormat1, FormatVersion{max_format_version}}});
  view.set_liveness(NodeId{node}, Liveness::kUp);
}

void ModelCluster::stop_node(std::uint32_t node) {
  view.now += 1ms;
  view.set_liveness(NodeId{node}, Liveness::kDown);
  report_groups();
}

void ModelCluster::finish_moves() {
  std::vector<GroupReport> reports;
  get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    if (!assignment.is_moving()) return;
    GroupReport& report = reports.emplace_back(
        GroupReport{.group = group, .membership = {.epoch = assignment.membership.epoch + 1}});
    for (const NodeId node : assignment.target_nodes) report.membership.members.push_back({node});
  });
  record_memberships(view, reports);
  report_groups();
}

void ModelCluster::report_groups() {
  ++leader_epoch_;
  get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    GroupReport report{.group = group,
                       .leader_epoch = leader_epoch_,
                       .membership = assignment.membership,
                       .in_sync_nodes = assignment.list_member_nodes(),
                       .stored_size = stored_sizes[group],
                       .format_version = get_metadata().find_topic(group.topic)->format_version};
    std::erase_if(report.in_sync_nodes, [&](NodeId node) { return !view.is_up(node); });
    if (report.in_sync_nodes.empty()) return;
    const NodeId leader = report.in_sync_nodes.front();
    ReportSet reports{.node = view.get_observation(leader).report, .withdrawn_groups = {group}};
    if (report.in_sync_nodes.size() >= report.membership.get_majority_size())
      reports.groups = {report};
    view.merge_reports(leader, reports);
  });
}

void ModelCluster::change_report(GroupId group, Function<void(GroupReport&)> change) {
  GroupObservation report = *view.find_last_report(group);
  change(report);
  view.merge_reports(report.leader,
                     {.node = view.get_observation(report.leader).report, .groups = {report}});
}

void ModelCluster::report_format_levels() {
  const NodeReport report{.format_level = get_metadata().formats.level,
                          .format_floor = get_metadata().formats.floor,
                          .converted_version = get_metadata().version};
  for (const auto& node : view.list_nodes()) {
    if (view.is_up(node->id)) view.merge_reports(node->id, {.node = report});
  }
}

}  // namespace vrlog::control
