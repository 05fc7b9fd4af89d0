#include "node/deletion_confirmer.h"

#include <nlohmann/json.hpp>

namespace vrlog::node {
namespace {

bool has_replica(const control::Topic* topic, NodeId node) {
  return topic != nullptr && std::ranges::any_of(topic->partitions, [&](const auto& assignment) {
           return assignment->includes_node(node);
         });
}

bool awaits_confirmation(const control::ClusterMetadata& metadata, const control::Topic& topic,
                         NodeId node) {
  if (topic.config.has_mirror_change) return true;
  const std::optional<control::TopicDeletion>& deletion = topic.config.deletion;
  if (!deletion) return false;
  if (deletion->fenced_nodes.contains(node)) return true;
  return !deletion->has_stopped &&
         (has_replica(&topic, node) || has_replica(metadata.find_topic(kConsumerGroupTopic), node));
}

// A mirror that starts after a demotion must find every acknowledged append.
void drain_demoted_replicas(const control::ClusterMetadata& metadata, Shard& shard, Task on_done) {
  const Completion completion(std::move(on_done));
  if (const ShardReplicas* replicas = shard.get_replicas()) {
    for (const auto& [id, topic] : metadata.topics) {
      if (!topic->config.has_mirror_change || !topic->config.is_mirror_target) continue;
      for (std::uint32_t index = 0; index < topic->partitions.size(); ++index) {
        replica::HostedReplica* replica = replicas->find_replica({id, index});
        if (replica != nullptr && replica->has_pending_proposals())
          replica->drain_proposals(completion.add_part());
      }
    }
  }
  completion.seal_parts();
}

}  // namespace

void DeletionConfirmer::confirm_deletions(control::Agent& agent) {
  if (is_call_pending_) return;
  const std::shared_ptr<const control::ClusterMetadata> metadata = agent.get_metadata();
  if (std::exchange(checked_version_, metadata->version) != metadata->version) {
    is_awaited_ = std::ranges::any_of(metadata->topics, [&](const auto& entry) {
      return awaits_confirmation(*metadata, *entry.second, node_id_);
    });
  }
  if (!is_awaited_) return;
  is_call_pending_ = true;
  auto on_reply = lifetime_.guard_callback([this, &agent](const Result<nlohmann::json>&) {
    is_call_pending_ = false;
    if (agent.get_metadata()->version != checked_version_) confirm_deletions(agent);
  });
  // A shard runs its tasks in order, so it has applied the metadata when it runs this one.
  shards_.run_on_all(
      [metadata](Shard& shard, Task on_shard_done) {
        drain_demoted_replicas(*metadata, shard, std::move(on_shard_done));
      },
      lifetime_.guard_callback([this, &agent, on_reply] {
        agent.call_admin(
            "topic.confirm_deletions",
            {{"node_id", node_id_.value}, {"metadata_version", checked_version_.value}}, on_reply);
      }));
}

}  // namespace vrlog::node
