#include "control/decoy_key.h"

namespace vrlog::control {
namespace {

// A setting of kControlTopic, which every format version can store. The prefix of state keys hides
// it from the admin API.
constexpr const char* kDecoyKeySetting = "@decoy.key";

}  // namespace

std::string get_decoy_key(const ClusterMetadata& metadata) {
  const Topic& topic = *metadata.find_topic(kControlTopic);
  if (topic.settings.contains(kDecoyKeySetting)) return topic.settings.at(kDecoyKeySetting);
  // Incarnations are random, and no Kafka response holds one.
  std::string key;
  for (const format::Member& member : topic.partitions.front()->membership.members)
    key += fmt::format("{:016x}", member.incarnation);
  return key;
}

void store_decoy_key(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Topic& topic = *metadata.find_topic(kControlTopic);
  if (metadata.users.empty() || topic.settings.contains(kDecoyKeySetting)) return;
  TopicDefinition definition = topic;
  definition.settings[kDecoyKeySetting] = get_decoy_key(metadata);
  view.change_metadata({.topics = {definition}});
}

}  // namespace vrlog::control
