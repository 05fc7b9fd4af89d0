#include <set>

#include "base/checksum.h"
#include "kafka/handlers/authorized_operations.h"
#include "kafka/handlers/coordinator_client.h"
#include "kafka/handlers/handlers.h"

// Every node serves every consumer group, by forwarding. Several clients rejoin their group after
// NOT_COORDINATOR, so that error is sent only when no primary is reachable.
namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxOffsetMetadataSize = 4096;
constexpr std::size_t kMaxGroupIdSize = 1024;
constexpr Duration kCreationPollInterval = 20ms;
constexpr int kMaxCreationPollCount = 250;

tl::expected<GroupId, KafkaError> locate_group(const Call& call, Right right,
                                               std::string_view group_id) {
  if (!call.has_right(right, ResourceKind::kGroup, group_id)) {
    ++call.context.statistics.denied_access_count;
    return tl::unexpected(kGroupAuthorizationFailed);
  }
  if (group_id.size() > kMaxGroupIdSize) return tl::unexpected(kInvalidGroupId);
  const std::uint32_t partition_count = call.context.backend.get_coordinator_partition_count();
  if (partition_count == 0) return tl::unexpected(kCoordinatorNotAvailable);
  const std::uint32_t partition = compute_checksum(to_bytes(group_id)).value % partition_count;
  return GroupId{kConsumerGroupTopic, partition};
}

// Passes the coordinator's response to on_response, or one that has only an error.
template <typename Query>
void query_group(const CallPointer& call, Right right, Query query, auto on_response) {
  const auto partition = locate_group(*call, right, query.group_id);
  if (!partition) return on_response(typename Query::Response{.error = partition.error()});
  if constexpr (std::same_as<Query, OffsetsQuery> || std::same_as<Query, DescribeQuery>) {
    query_partition(*call, *partition, {}, std::move(query), std::move(on_response));
  } else {
    std::make_shared<FencedQuery<Query>>(call, *partition, std::move(query), std::move(on_response))
        ->send_query();
  }
}

template <typename Request>
void relay_member_request(const CallPointer& call, const auto& query) {
  call->is_repeatable = !std::same_as<Request, LeaveGroupRequest>;
  query_group(call, Right::kRead, query,
              [call](const auto& response) { call->send_response<Request>(response); });
}

template <typename Query, typename Request>
void query_named_groups(const CallPointer& call, Right right, const Request& request,
                        bool includes_operations = false) {
  const auto response = std::make_shared<PartialResponse<Request>>(call);
  // Repeating a name must not multiply the size of the response.
  std::set<std::string_view> queried_ids;
  for (const std::string& group_id : request.group_ids) {
    if (!queried_ids.insert(group_id).second) continue;
    response->message.groups.emplace_back();
    response->start_part();
    query_group(call, right, Query{group_id}, [=, index = queried_ids.size() - 1](auto result) {
      if constexpr (std::same_as<Query, DescribeQuery>) {
        if (includes_operations) {
          result.authorized_operations =
              get_authorized_operations(*call, ResourceKind::kGroup, group_id);
        }
      }
      result.group_id = group_id;
      response->message.groups[index] = std::move(result);
      response->finish_part();
    });
  }
  response->finish_part();
}

// The first request in a cluster's life waits here until the coordinator partitions exist.
void find_coordinator(const CallPointer& call, const std::string& group_id, int poll_count) {
  Backend& backend = call->context.backend;
  const auto partition = locate_group(*call, Right::kDescribe, group_id);
  FindCoordinatorResponse response{.error =
                                       partition ? kCoordinatorNotAvailable : partition.error()};
  if (const auto leader = partition
                              ? backend.find_broker(backend.describe_partition(*partition).leader)
                              : std::nullopt) {
    const Broker broker = to_protocol_broker(*leader);
    response = {.node_id = broker.node_id, .host = broker.host, .port = broker.port};
  }
  if (response.error != kCoordinatorNotAvailable || poll_count == kMaxCreationPollCount) {
    return call->send_response<FindCoordinatorRequest>(response);
  }
  call->start_timer(kCreationPollInterval,
                    [=] { find_coordinator(call, group_id, poll_count + 1); });
}

// Returns the partitions of offsets whose topics still exist and are visible to the user.
TopicList<std::int32_t> list_visible_partitions(const Call& call, const OffsetMap& offsets) {
  TopicList<std::int32_t> topics;
  for (const auto& [group, offset] : offsets) {
    const TopicInfo* topic = call.context.backend.find_topic_by_id(group.topic);
    if (!topic || !call.has_right(Right::kDescribe, ResourceKind::kTopic, topic->name)) continue;
    if (topics.empty() || topics.back().name != topic->name) topics.push_back({topic->name});
    topics.back().partitions.push_back(group.partition);
  }
  return topics;
}

OffsetFetchResponse build_offsets(const Call& call, const TopicList<std::int32_t>& topics,
                                  OffsetsResponse& committed) {
  OffsetFetchResponse response{.error = committed.error};
  // An unknown topic has no committed offset, unless this node's metadata may merely be behind:
  // that answer would then make the consumer skip or replay records.
  const bool knows_all_topics = std::ranges::all_of(committed.offsets, [&](const auto& entry) {
    return call.context.backend.find_topic_by_id(entry.first.topic) != nullptr;
  });
  for (const auto& topic : topics) {
    TopicAccess access = call.access_topic(Right::kDescribe, topic.name);
    if (access.error == kUnknownTopicOrPartition && knows_all_topics) access.error = kNoError;
    response.topics.push_back({topic.name});
    for (const std::int32_t index : topic.partitions) {
      // Moving the metadata keeps a repeated index from multiplying the size of the response.
      CommittedOffset& offset = committed.offsets[access.get_group(index)];
      response.topics.back().partitions.push_back(
          {index, offset.offset, offset.leader_epoch, std::exchange(offset.metadata, {}),
           committed.error != kNoError ? committed.error : access.error});
    }
  }
  return response;
}

}  // namespace

void handle_request(const CallPointer& call, const FindCoordinatorRequest& request) {
  if (request.key_type != 0) {
    // Clients retry every other error until their timeout.
    return call->send_response<FindCoordinatorRequest>(
        {.error = kTransactionalIdAuthorizationFailed,
         .error_message = "vrlog does not support transactions"});
  }
  call->is_repeatable = true;
  find_coordinator(call, request.key, 0);
}

void handle_request(const CallPointer& call, const JoinGroupRequest& request) {
  Connection& connection = call->get_connection();
  const RequestFrame& frame = call->frame;
  const Checksum suffix = compute_checksum(frame.bytes, Checksum(connection.get_session().nonce));
  relay_member_request<JoinGroupRequest>(
      call, JoinQuery{request, std::string(frame.client_id),
                      fmt::format("/{}", connection.get_remote_address().host),
                      fmt::format("{}-{:016x}",
                                  frame.client_id.size() <= 128 ? frame.client_id : "", suffix),
                      frame.version >= 4});
}

void handle_request(const CallPointer& call, const SyncGroupRequest& request) {
  relay_member_request<SyncGroupRequest>(call, request);
}

void handle_request(const CallPointer& call, const HeartbeatRequest& request) {
  relay_member_request<HeartbeatRequest>(call, request);
}

void handle_request(const CallPointer& call, const LeaveGroupRequest& request) {
  relay_member_request<LeaveGroupRequest>(call, request);
}

void handle_request(const CallPointer& call, const OffsetCommitRequest& request) {
  CommitQuery query{{request.group_id}, request.generation, request.member_id, request.instance_id};
  OffsetCommitResponse response;
  for (const auto& topic : request.topics) {
    const TopicAccess access = call->access_topic(Right::kRead, topic.name);
    response.topics.push_back({topic.name});
    for (const OffsetCommitPartition& commit : topic.partitions) {
      const KafkaError error = commit.metadata.size() > kMaxOffsetMetadataSize
                                   ? kOffsetMetadataTooLarge
                                   : access.check_partition(commit.index);
      response.topics.back().partitions.push_back({commit.index, error});
      if (error != kNoError) continue;
      query.offsets[access.get_group(commit.index)] = {commit.offset, commit.leader_epoch,
                                                       commit.metadata};
    }
  }
  query_group(call, Right::kRead, std::move(query),
              [call, response = std::move(response)](VersionResponse result) mutable {
                for (auto& topic : response.topics) {
                  for (PartitionError& partition : topic.partitions) {
                    if (partition.error == kNoError) partition.error = result.error;
                  }
                }
                call->send_response<OffsetCommitRequest>(response);
              });
}

void handle_request(const CallPointer& call, const OffsetFetchRequest& request) {
  call->is_repeatable = true;
  query_group(call, Right::kDescribe, OffsetsQuery{request.group_id},
              [call, topics = request.topics](OffsetsResponse committed) mutable {
                if (!topics) topics = list_visible_partitions(*call, committed.offsets);
                call->send_response<OffsetFetchRequest>(build_offsets(*call, *topics, committed));
              });
}

void handle_request(const CallPointer& call, const DescribeGroupsRequest& request) {
  query_named_groups<DescribeQuery>(call, Right::kDescribe, request, request.includes_operations);
}

void handle_request(const CallPointer& call, const DeleteGroupsRequest& request) {
  query_named_groups<DeleteQuery>(call, Right::kAdminister, request);
}

// Clients ask every broker and concatenate the answers, so each lists the partitions that it leads.
void handle_request(const CallPointer& call, const ListGroupsRequest& request) {
  Backend& backend = call->context.backend;
  const auto response = std::make_shared<PartialResponse<ListGroupsRequest>>(call);
  for (std::uint32_t index = 0; index < backend.get_coordinator_partition_count(); ++index) {
    const GroupId partition{kConsumerGroupTopic, index};
    if (backend.describe_partition(partition).leader != call->context.options.node_id) continue;
    response->start_part();
    query_partition(*call, partition, {}, request, [call, response](ListGroupsResponse part) {
      if (part.error != kNoError) response->message.error = kCoordinatorNotAvailable;
      for (ListedGroup& group : part.groups) {
        if (!call->has_right(Right::kDescribe, ResourceKind::kGroup, group.group_id)) continue;
        response->message.groups.push_back(std::move(group));
      }
      response->finish_part();
    });
  }
  response->finish_part();
}

}  // namespace vrlog::kafka
