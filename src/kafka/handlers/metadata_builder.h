#pragma once

#include <set>

#include "kafka/connection/call.h"
#include "kafka/connection/client_hints.h"
#include "kafka/protocol/metadata.h"

namespace vrlog::kafka {

// What a Metadata response depends on besides its request and its user.
struct ClientState {
  bool is_polling = false;
  bool is_java = false;
  MetadataHint hint = MetadataHint::kUnchanged;
  // Unless it is NodeId{}, the node to name as the leader of every partition.
  NodeId single_leader;
  // See UnsequencedAppends::take_stuck_partitions.
  std::set<GroupId> stuck_partitions;
};

std::string format_cluster_id(const Backend& backend);
bool is_query_by_id(const protocol::MetadataRequestTopic& query);
bool lists_all_topics(const Call& call, const protocol::MetadataRequest& request);

// Builds a Metadata response in steps of a few hundred partitions.
class MetadataBuilder {
 public:
  MetadataBuilder(CallPointer initial_call, const protocol::MetadataRequest& request,
                  ClientState client);

  // Returns the response once it is complete.
  std::optional<protocol::MetadataResponse> run_step();

 private:
  struct PendingTopic {
    TopicId id;
    std::uint32_t partition_count = 0;
    std::size_t response_index = 0;
  };

  void add_brokers();
  void add_topic(const TopicInfo& topic, protocol::Uuid requested_id = {});
  void add_named_topics(const protocol::MetadataRequest& request);

  CallPointer call_;
  ClientState client_;
  std::uint64_t initial_generation_;
  protocol::MetadataResponse response_;
  std::vector<PendingTopic> pending_topics_;
};

}  // namespace vrlog::kafka
