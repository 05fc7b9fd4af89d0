#include <absl/strings/match.h>

#include <set>

#include "base/checksum.h"
#include "format/features.h"
#include "kafka/coordinator/deleted_offsets.h"
#include "kafka/handlers/authorized_operations.h"
#include "kafka/handlers/change_log.h"
#include "kafka/handlers/coordinator_client.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/participant_proofs.h"
#include "kafka/handlers/transaction_client.h"
#include "kafka/protocol/utf8.h"

// Every node serves every consumer group, by forwarding. Several clients rejoin their group after
// NOT_COORDINATOR, so that error is sent only when no primary is reachable.
namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxOffsetMetadataSize = 4096;
constexpr Duration kCreationPollInterval = 20ms;
constexpr int kMaxCreationPollCount = 250;
// A coordinator learns of a restored topic within milliseconds.
constexpr int kMaxCommitAttemptCount = 25;
// They take about 100 ms, like the back-off of a client.
constexpr int kMaxStableAttemptCount = 14;
constexpr std::int8_t kGroupKeyType = 0;
constexpr std::int8_t kTransactionKeyType = 1;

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

// A static leader that has restarted gets the members, but another leader ID. From version 9 it is
// told that it leads, so that it watches the partitions of all subscribed topics (KIP-814).
void adapt_static_leader_response(JoinGroupResponse& response, ApiVersion version) {
  if (response.members.empty() || response.leader_id == response.member_id) return;
  if (version < 9) return response.members.clear();
  response.leader_id = response.member_id;
  response.skips_assignment = true;
}

template <typename Request>
void relay_member_request(const CallPointer& call, const auto& query) {
  if (query.group_id.empty()) return call->send_response<Request>({.error = kInvalidGroupId});
  call->is_repeatable = !std::same_as<Request, LeaveGroupRequest>;
  query_group(call, Right::kRead, query, [call](typename Request::Response response) {
    if constexpr (std::same_as<Request, JoinGroupRequest>) {
      adapt_static_leader_response(response, call->frame.version);
      replace_invalid_utf8(response);
    }
    call->send_response<Request>(response);
  });
}

void log_deletion(const Call& call, const ChangeLog& log, std::string_view operation,
                  std::string_view group_id, KafkaError error) {
  if (error == kGroupAuthorizationFailed)
    return log_denied_change(call, operation, group_id, error);
  if (error == kInvalidGroupId || error == kGroupIdNotFound) return;
  log.log_change(fmt::format("group={:?}", group_id), error);
}

template <typename Query, typename Request>
void query_named_groups(const CallPointer& call, Right right, const Request& request,
                        bool includes_operations = false) {
  const auto response = std::make_shared<PartialResponse<Request>>(call);
  // Repeating a name must not multiply the size of the response.
  std::set<std::string_view> queried_ids;
  const ChangeLog log(*call, Request::kApi.name);
  for (const std::string& group_id : request.group_ids) {
    if (!queried_ids.insert(group_id).second) continue;
    response->message.groups.emplace_back();
    response->start_part();
    query_group(call, right, Query{group_id}, [=, index = queried_ids.size() - 1](auto result) {
      if constexpr (std::same_as<Query, DescribeQuery>) {
        if (includes_operations && result.error == kNoError) {
          result.authorized_operations =
              get_authorized_operations(*call, ResourceKind::kGroup, group_id);
        }
      } else {
        log_deletion(*call, log, Request::kApi.name, group_id, result.error);
      }
      result.group_id = group_id;
      replace_invalid_utf8(result);
      response->message.groups[index] = std::move(result);
      response->finish_part();
    });
  }
  response->finish_part();
}

// FindCoordinator on another node can name this one before it knows the new coordinator partitions.
// A KafkaJS consumer crashes on the resulting COORDINATOR_NOT_AVAILABLE, so the join waits for
// them.
void relay_join(const CallPointer& call, const JoinQuery& query, int poll_count) {
  if (!query.group_id.empty() && poll_count < kMaxCreationPollCount) {
    const auto partition = locate_group(*call, Right::kRead, query.group_id);
    if (!partition && partition.error() == kCoordinatorNotAvailable) {
      call->is_repeatable = true;
      return call->start_timer(kCreationPollInterval,
                               [=] { relay_join(call, query, poll_count + 1); });
    }
    if (!partition) return call->send_response<JoinGroupRequest>({.error = partition.error()});
  }
  relay_member_request<JoinGroupRequest>(call, query);
}

// The first request in a cluster's life waits here until the coordinator partitions exist.
void find_coordinator(const CallPointer& call, const FindCoordinatorRequest& request,
                      int poll_count) {
  if (!call->is_active()) return;
  Backend& backend = call->context.backend;
  const auto locate_key = request.key_type == kGroupKeyType ? locate_group : locate_transaction;
  const auto partition = locate_key(*call, Right::kDescribe, request.key);
  FindCoordinatorResponse response{.error =
                                       partition ? kCoordinatorNotAvailable : partition.error()};
  if (const auto leader =
          partition ? backend.find_broker(choose_coordinator(*call, *partition)) : std::nullopt) {
    const Broker broker = to_protocol_broker(*leader);
    response = {.node_id = broker.node_id, .host = broker.host, .port = broker.port};
  }
  if (response.error != kCoordinatorNotAvailable || poll_count == kMaxCreationPollCount) {
    return call->send_response<FindCoordinatorRequest>(response);
  }
  call->start_timer(kCreationPollInterval,
                    [=] { find_coordinator(call, request, poll_count + 1); });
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

// A client that commits an epoch below min_record_epoch has read another topic of this name.
// No record has epoch 0.
bool is_foreign_epoch(const TopicInfo& topic, std::int32_t epoch) {
  return epoch > 0 && epoch < topic.min_record_epoch.value;
}

// A stored epoch below min_record_epoch was committed before the undelete that set it.
std::int32_t get_visible_epoch(const TopicInfo& topic, std::int32_t epoch) {
  return epoch > 0 ? std::max(epoch, topic.min_record_epoch.value) : epoch;
}

OffsetFetchResponse build_offsets(const Call& call, const TopicList<std::int32_t>& topics,
                                  const OffsetsResponse& committed) {
  OffsetFetchResponse response{.error = committed.error};
  // Denying the offset of a topic that may exist, or returning that of its predecessor, would make
  // the consumer skip or replay records.
  if (call.has_stale_metadata && std::ranges::any_of(topics, [&](const auto& topic) {
        const TopicInfo* known = call.context.backend.find_topic(topic.name);
        return known != nullptr ? committed.offsets.contains(make_deletion_marker(known->id))
                                : is_valid_topic_name(topic.name);
      })) {
    response.error = kCoordinatorLoadInProgress;
  }
  // Repeating a partition must not multiply the size of the response.
  std::set<GroupId> answered_partitions;
  for (const auto& topic : topics) {
    const TopicAccess access = call.access_topic(Right::kDescribe, topic.name);
    const bool is_denied = response.error == kNoError && access.error == kTopicAuthorizationFailed;
    response.topics.push_back({topic.name});
    for (const std::int32_t index : topic.partitions) {
      CommittedOffset offset;
      if (const auto found = committed.offsets.find(access.get_group(index));
          found != committed.offsets.end() && response.error == kNoError) {
        if (!answered_partitions.insert(found->first).second) continue;
        offset = found->second;
        offset.leader_epoch = get_visible_epoch(*access.topic, offset.leader_epoch);
      }
      KafkaError error = is_denied ? access.error : response.error;
      if (error == kNoError && committed.unstable_partitions.contains(access.get_group(index)))
        error = kUnstableOffsetCommit;
      response.topics.back().partitions.push_back(
          {index, offset.offset, offset.leader_epoch, std::move(offset.metadata), error});
    }
  }
  replace_invalid_utf8(response);
  return response;
}

// The unknown topics below next_topic_id are deleted.
bool has_unknown_live_topic(const Call& call, const OffsetMap& offsets, TopicId next_topic_id) {
  return std::ranges::any_of(offsets, [&](const auto& entry) {
    const TopicId topic = entry.first.topic;
    return topic >= std::max(kFirstUserTopic, next_topic_id) &&
           call.context.backend.find_topic_by_id(topic) == nullptr &&
           !offsets.contains(make_deletion_marker(topic));
  });
}

void send_offsets(const CallPointer& call, const std::string& group_id,
                  const std::optional<TopicList<std::int32_t>>& topics, OffsetsResponse committed) {
  const bool knows_all_topics = std::ranges::all_of(committed.offsets, [&](const auto& entry) {
    return call->context.backend.find_topic_by_id(entry.first.topic) != nullptr;
  });
  const bool has_unmarked_topic = has_unknown_live_topic(*call, committed.offsets, {});
  auto send = [call, topics, committed = std::move(committed)](TopicId next_topic_id) mutable {
    if (call->has_stale_metadata && has_unknown_live_topic(*call, committed.offsets, next_topic_id))
      committed.error = kCoordinatorLoadInProgress;
    call->send_response<OffsetFetchRequest>(build_offsets(
        *call, topics ? *topics : list_visible_partitions(*call, committed.offsets), committed));
  };
  if (knows_all_topics) return send({});
  // The unknown topic was deleted, or this node's metadata is behind.
  wait_for_current_metadata(call, kMetadataSyncTimeout, [=, send = std::move(send)]() mutable {
    const auto partition = locate_group(*call, Right::kDescribe, group_id);
    if (!call->has_stale_metadata || !has_unmarked_topic || !partition) return send({});
    // A coordinator before release 1.5 marks no deleted topic.
    call->context.backend.confirm_next_topic_id(*partition, std::move(send));
  });
}

bool names_partition(const Call& call, const OffsetFetchRequest& request, GroupId partition) {
  if (!request.topics) return true;
  const TopicInfo* known = call.context.backend.find_topic_by_id(partition.topic);
  return known != nullptr && std::ranges::any_of(*request.topics, [&](const auto& topic) {
           return topic.name == known->name &&
                  std::ranges::count(topic.partitions, partition.partition) > 0;
         });
}

void fetch_offsets(const CallPointer& call, const OffsetFetchRequest& request, int attempt_count) {
  OffsetsQuery query{request.group_id};
  if (request.topics &&
      has_feature(call->context.backend.get_format_version(), Feature::kOffsetQueryIndexes)) {
    for (const auto& topic : *request.topics)
      query.partition_indexes.insert(topic.partitions.begin(), topic.partitions.end());
  }
  query_group(call, Right::kDescribe, std::move(query), [=](OffsetsResponse committed) {
    std::erase_if(committed.unstable_partitions, [&](GroupId partition) {
      return !request.requires_stable || !names_partition(*call, request, partition);
    });
    // A transaction whose client has its answer ends here a moment later.
    if (!committed.unstable_partitions.empty() && attempt_count < kMaxStableAttemptCount) {
      return call->start_timer(attempt_count * 1ms,
                               [=] { fetch_offsets(call, request, attempt_count + 1); });
    }
    // A request for all partitions must report these too.
    for (const GroupId partition : committed.unstable_partitions) committed.offsets[partition] = {};
    send_offsets(call, request.group_id, request.topics, std::move(committed));
  });
}

void commit_offsets(const CallPointer& call, const OffsetCommitRequest& request, int attempt_count);

// Either this node or the coordinator has missed a change of one of the topics.
void repeat_commit(const CallPointer& call, int attempt_count) {
  wait_for_current_metadata(call, kMetadataSyncTimeout, [=] {
    OffsetCommitRequest request;
    CHECK(decode_request(call->frame, request));
    commit_offsets(call, request, attempt_count + 1);
  });
}

// Returns the query for the valid offsets of request, and adds each partition's error to response.
CommitQuery make_commit_query(const Call& call, const auto& request, auto& response) {
  CommitQuery query{{request.group_id}, request.generation, request.member_id, request.instance_id};
  for (const auto& topic : request.topics) {
    const TopicAccess access = call.access_topic(Right::kRead, topic.name);
    response.topics.push_back({topic.name});
    for (const auto& commit : topic.partitions) {
      KafkaError error = access.check_partition(commit.index);
      if (error == kNoError && commit.metadata.size() > kMaxOffsetMetadataSize) {
        error = kOffsetMetadataTooLarge;
      }
      if (error == kNoError && is_foreign_epoch(*access.topic, commit.leader_epoch))
        error = kFencedLeaderEpoch;
      response.topics.back().partitions.push_back({commit.index, error});
      if (error != kNoError) continue;
      query.offsets[access.get_group(commit.index)] = {commit.offset, commit.leader_epoch,
                                                       commit.metadata};
    }
  }
  return query;
}

void set_commit_error(TopicList<PartitionError>& topics, KafkaError error) {
  for (auto& topic : topics) {
    for (PartitionError& partition : topic.partitions) {
      if (partition.error == kNoError || error == kGroupAuthorizationFailed)
        partition.error = error;
    }
  }
}

void commit_offsets(const CallPointer& call, const OffsetCommitRequest& request,
                    int attempt_count) {
  OffsetCommitResponse response;
  CommitQuery query = make_commit_query(*call, request, response);
  auto on_response = [=, response = std::move(response)](VersionResponse result) mutable {
    if (result.error == kDeletedTopicId && attempt_count < kMaxCommitAttemptCount)
      return call->start_timer(kCreationPollInterval, [=] { repeat_commit(call, attempt_count); });
    set_commit_error(response.topics, result.error);
    call->send_response<OffsetCommitRequest>(response);
  };
  query_group(call, Right::kRead, std::move(query), std::move(on_response));
}

void send_deleted_offsets(const CallPointer& call, const ChangeLog& log,
                          const std::string& group_id, OffsetDeleteResponse response,
                          const DeleteOffsetsResponse& result) {
  log_deletion(*call, log, OffsetDeleteRequest::kApi.name, group_id, result.error);
  if (result.error != kNoError) response = {.error = result.error};
  for (auto& topic : response.topics) {
    if (!std::ranges::binary_search(result.subscribed_topics, topic.name)) continue;
    for (PartitionError& partition : topic.partitions) {
      if (partition.error == kNoError) partition.error = kGroupSubscribedToTopic;
    }
  }
  call->send_response<OffsetDeleteRequest>(response);
}

}  // namespace

void handle_request(const CallPointer& call, const FindCoordinatorRequest& request) {
  if (request.key_type != kGroupKeyType && request.key_type != kTransactionKeyType) {
    return call->send_response<FindCoordinatorRequest>({.error = kInvalidRequest});
  }
  call->is_repeatable = true;
  if (request.key_type == kGroupKeyType || find_transaction_refusal(call->context).empty())
    return find_coordinator(call, request, 0);
  // Clients retry every other error until their timeout, so this one must not precede a finalize.
  wait_for_current_metadata(call, kMetadataSyncTimeout, [call, request] {
    const std::string_view refusal = find_transaction_refusal(call->context);
    if (refusal.empty()) return find_coordinator(call, request, 0);
    call->send_response<FindCoordinatorRequest>(
        {.error = kTransactionalIdAuthorizationFailed, .error_message = std::string(refusal)});
  });
}

void handle_request(const CallPointer& call, const JoinGroupRequest& request) {
  Connection& connection = call->get_connection();
  const RequestFrame& frame = call->frame;
  const Checksum suffix = compute_checksum(frame.bytes, Checksum(connection.get_session().nonce));
  JoinQuery query{
      request, std::string(frame.client_id),
      fmt::format("/{}", connection.get_remote_address().host),
      fmt::format("{}-{:016x}", frame.client_id.size() <= 128 ? frame.client_id : "", suffix),
      frame.version >= 4};
  query.reason.reset();
  // The group's leader returns this ID with the member's assignment.
  replace_invalid_utf8(query.new_member_id);
  relay_join(call, query, 0);
}

void handle_request(const CallPointer& call, const SyncGroupRequest& request) {
  relay_member_request<SyncGroupRequest>(call, request);
}

void handle_request(const CallPointer& call, const HeartbeatRequest& request) {
  if (call->context.migration.get_shedding_time()) {
    const auto partition = locate_group(*call, Right::kRead, request.group_id);
    if (!partition) return call->send_response<HeartbeatRequest>({.error = partition.error()});
    if (call->get_connection().get_hints().should_refuse_heartbeat(*partition)) {
      return call->send_response<HeartbeatRequest>({.error = kNotCoordinator});
    }
  }
  relay_member_request<HeartbeatRequest>(call, request);
}

void handle_request(const CallPointer& call, const LeaveGroupRequest& request) {
  relay_member_request<LeaveGroupRequest>(call, request);
}

void handle_request(const CallPointer& call, const OffsetCommitRequest& request) {
  commit_offsets(call, request, 1);
}

void handle_request(const CallPointer& call, const TxnOffsetCommitRequest& request) {
  PartitionErrorsResponse response;
  TransactionalCommitQuery query{make_producer_query(*call, request),
                                 make_commit_query(*call, request, response)};
  auto on_response = [call,
                      response = std::move(response)](const TransactionResponse& result) mutable {
    if (!call->is_active()) return;
    KafkaError error = record_producer_response(*call, result);
    // KafkaJS, which sends no software name, does not retry COORDINATOR_LOAD_IN_PROGRESS here.
    if (result.fence_version != 0 && !call->get_connection().get_hints().has_software_name())
      error = kUnknownTopicOrPartition;
    set_commit_error(response.topics, error);
    call->send_response<TxnOffsetCommitRequest>(response);
  };
  const auto partition = locate_transaction(*call, Right::kWrite, request.transactional_id)
                             .and_then([&](GroupId /*coordinator*/) {
                               return locate_group(*call, Right::kRead, request.group_id);
                             });
  if (!partition) return on_response({partition.error()});
  apply_participant_proof(*call, *partition, query);
  query_partition(*call, *partition, {}, std::move(query), std::move(on_response));
}

void handle_request(const CallPointer& call, const OffsetFetchRequest& request) {
  call->is_repeatable = true;
  fetch_offsets(call, request, 1);
}

void handle_request(const CallPointer& call, const OffsetDeleteRequest& request) {
  if (call->context.backend.get_format_version() < DeleteOffsetsQuery::kFirstVersion)
    return call->send_response<OffsetDeleteRequest>({.error = kUnsupportedVersion});
  DeleteOffsetsQuery query{request.group_id};
  OffsetDeleteResponse response;
  for (const auto& topic : request.topics) {
    const TopicAccess access = call->access_topic(Right::kRead, topic.name);
    log_denied_change(*call, OffsetDeleteRequest::kApi.name, topic.name, access.error);
    response.topics.push_back({topic.name});
    for (const auto& [index] : topic.partitions) {
      const KafkaError error = access.check_partition(index);
      response.topics.back().partitions.push_back({index, error});
      if (error == kNoError) query.partitions[topic.name].push_back(access.get_group(index));
    }
  }
  query_group(
      call, Right::kAdminister, std::move(query),
      std::bind_front(send_deleted_offsets, call, ChangeLog(*call, OffsetDeleteRequest::kApi.name),
                      request.group_id, std::move(response)));
}

void handle_request(const CallPointer& call, const DescribeGroupsRequest& request) {
  query_named_groups<DescribeQuery>(call, Right::kDescribe, request, request.includes_operations);
}

void handle_request(const CallPointer& call, const DeleteGroupsRequest& request) {
  query_named_groups<DeleteQuery>(call, Right::kAdminister, request);
}

void handle_request(const CallPointer& call, const ListGroupsRequest& request) {
  constexpr const char* kGroupType = "classic";
  const auto is_supported = [](const std::string& type) {
    return absl::EqualsIgnoreCase(type, kGroupType);
  };
  if (!request.types.empty() && std::ranges::none_of(request.types, is_supported))
    return call->send_response<ListGroupsRequest>({});
  const auto response = std::make_shared<PartialResponse<ListGroupsRequest>>(call);
  const auto add_part = [call, response](ListGroupsResponse part) {
    if (part.error != kNoError) response->message.error = kCoordinatorNotAvailable;
    for (ListedGroup& group : part.groups) {
      if (!call->context.can_list_group(call->user_name, group.group_id)) continue;
      group.type = kGroupType;
      replace_invalid_utf8(group);
      response->message.groups.push_back(std::move(group));
    }
    response->finish_part();
  };
  for (const GroupId partition : select_listed_partitions(call->context, response->message.error)) {
    response->start_part();
    query_partition(*call, partition, {}, ListGroupsRequest{.states = request.states}, add_part);
  }
  response->finish_part();
}

}  // namespace vrlog::kafka
