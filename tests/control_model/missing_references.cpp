#include "control_model/missing_references.h"

#include <ranges>

namespace vrlog::control {

std::vector<std::string> list_missing_references(const ClusterMetadata& metadata) {
  std::vector<std::string> references;
  const auto check_ids = [&](std::string_view field, const auto& records, const auto& ids) {
    for (const auto id : ids) {
      if (!records.contains(id)) references.push_back(fmt::format("{} names {}", field, id));
    }
  };
  if (const auto& finalize = metadata.formats.pending_finalize)
    check_ids("pending_finalize.topics", metadata.topics, finalize->topics);
  if (const auto& revert = metadata.formats.pending_revert) {
    check_ids("pending_revert.topics", metadata.topics, revert->topics);
    check_ids("pending_revert.older_topics", metadata.topics, revert->older_topics);
  }
  check_ids("roll.failed_nodes", metadata.nodes, metadata.roll.failed_nodes);
  for (const auto& [name, id] : metadata.topic_ids)
    check_ids("topic_ids", metadata.topics, std::array{id});
  for (const auto& [id, topic] : metadata.topics) {
    check_ids("lost_nodes", metadata.nodes, std::views::keys(topic->state.lost_nodes));
    if (topic->state.deletion)
      check_ids("fenced_nodes", metadata.nodes, topic->state.deletion->fenced_nodes);
  }
  metadata.for_each_group([&](GroupId /*group*/, const Assignment& assignment) {
    check_ids("target_nodes", metadata.nodes, assignment.target_nodes);
    check_ids("membership", metadata.nodes, assignment.list_member_nodes());
  });
  return references;
}

}  // namespace vrlog::control
