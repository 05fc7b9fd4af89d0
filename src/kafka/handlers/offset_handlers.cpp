#include <set>

#include "kafka/handlers/handlers.h"
#include "kafka/handlers/partition_reply.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

partition::ListOffsetRequest make_query(const ListOffsetsPartition& query) {
  return {.timestamp = query.timestamp};
}

partition::EpochEndRequest make_query(const EpochPartition& query) {
  return {.epoch = LeaderEpoch(query.leader_epoch)};
}

void store_result(const partition::ListOffsetReply& reply, ListOffsetsPartitionResponse& result) {
  result.timestamp = reply.timestamp;
  result.offset = reply.offset.value;
  result.leader_epoch = reply.offset_epoch.value;
}

void store_result(const partition::EpochEndReply& reply, EpochEndOffset& result) {
  result.leader_epoch = reply.epoch.value;
  result.end_offset = reply.end_offset.value;
}

// Sends one query to each partition of request, and answers when all have replied.
template <typename Request>
void query_partitions(const CallPointer& call, const Request& request) {
  call->is_repeatable = true;
  const auto response = std::make_shared<PartialResponse<Request>>(call);
  // Callbacks refer to the elements, so the vectors must not grow.
  response->message.topics.reserve(request.topics.size());
  // Repeating a partition must not multiply the work.
  std::set<GroupId> queried_groups;
  for (const auto& topic : request.topics) {
    const TopicAccess access = call->access_topic(Right::kDescribe, topic.name);
    auto& topic_result = response->message.topics.emplace_back();
    topic_result.name = topic.name;
    topic_result.partitions.reserve(topic.partitions.size());
    for (const auto& query : topic.partitions) {
      auto& result = topic_result.partitions.emplace_back();
      result.index = query.index;
      result.error = call->context.check_serving(access, query.index);
      if (result.error == kNoError &&
          !queried_groups.insert(access.get_group(query.index)).second) {
        result.error = kInvalidRequest;
      }
      if (result.error != kNoError) continue;
      using Body = typename decltype(make_query(query))::Reply;
      response->start_part();
      call->context.router.submit_request(
          access.get_group(query.index), partition::make_request(make_query(query)),
          [response, &result, epoch = query.current_leader_epoch](const vsr::Reply& reply) {
            Body body;
            result.error = parse_read_reply(reply, epoch, body);
            store_result(body, result);
            response->finish_part();
          });
    }
  }
  response->finish_part();
}

}  // namespace

void handle_request(const CallPointer& call, const ListOffsetsRequest& request) {
  query_partitions(call, request);
}

void handle_request(const CallPointer& call, const OffsetForLeaderEpochRequest& request) {
  query_partitions(call, request);
}

}  // namespace vrlog::kafka
