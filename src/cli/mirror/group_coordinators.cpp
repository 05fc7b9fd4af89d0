#include "cli/mirror/group_coordinators.h"

#include "cli/kafka/coordinator.h"
#include "control/topic_settings.h"

namespace vrlog::cli {
namespace {

// Kafka assigns a group by the Java hash code of its ID, modulo the partition count. These IDs have
// consecutive hash codes, so they reach each of up to kProbeCount partitions. The default is 50.
Result<GroupCoordinators::Leaders> probe_leaders(KafkaClient& client) {
  constexpr int kProbeCount = 256;
  constexpr int kHashMultiplier = 31;
  GroupCoordinators::Leaders leaders;
  int index = 0;
  TRY(client.pipeline_requests<protocol::FindCoordinatorRequest>(
      client.get_any_address(),
      [&]() -> std::optional<protocol::FindCoordinatorRequest> {
        if (index == kProbeCount) return std::nullopt;
        const auto [high, low] = std::div(index++, kHashMultiplier);
        return protocol::FindCoordinatorRequest{fmt::format("vrlog-mirror-probe-{}{}",
                                                            static_cast<char>('A' + high),
                                                            static_cast<char>('A' + low))};
      },
      [&](const protocol::FindCoordinatorRequest::Response& response) -> Result<> {
        // A user without the right on all groups is reported by itself.
        if (response.error != protocol::kGroupAuthorizationFailed)
          leaders.push_back(response.error == protocol::kNoError ? response.node_id : -1);
        return {};
      },
      /*max_in_flight_count=*/64));
  return leaders;
}

}  // namespace

Result<GroupCoordinators::Leaders> GroupCoordinators::fetch_leaders(KafkaClient& client) {
  Leaders leaders;
  if (is_topic_denied_) return probe_leaders(client);
  const std::string name(control::kConsumerGroupTopicName);
  for (const protocol::MetadataTopic& topic : TRY(client.fetch_metadata({{.name = name}})).topics) {
    is_topic_denied_ = topic.error == protocol::kTopicAuthorizationFailed;
    if (is_topic_denied_) return probe_leaders(client);
    if (topic.error == protocol::kLeaderNotAvailable) return Leaders{-1};
    std::vector<protocol::MetadataPartition> partitions = topic.partitions;
    std::ranges::sort(partitions, {}, &protocol::MetadataPartition::index);
    for (const protocol::MetadataPartition& partition : partitions)
      leaders.push_back(partition.leader_id);
  }
  return leaders;
}

}  // namespace vrlog::cli
