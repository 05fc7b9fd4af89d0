#include "control/decoy_key.h"

namespace vrlog::control {

std::string get_decoy_key(const ClusterMetadata& metadata) {
  const Topic& topic = *metadata.find_topic(kControlTopic);
  if (topic.state.decoy_key) return *topic.state.decoy_key;
  // Incarnations are random, and no Kafka response holds one.
  std::string key;
  for (const format::Member& member : topic.partitions.front()->membership.members)
    key += fmt::format("{:016x}", member.incarnation);
  return key;
}

void store_decoy_key(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Topic& topic = *metadata.find_topic(kControlTopic);
  if (metadata.users.empty() || topic.state.decoy_key) return;
  TopicDefinition definition = topic;
  definition.state.decoy_key = get_decoy_key(metadata);
  view.change_metadata({.topics = {definition}});
}

}  // namespace vrlog::control
