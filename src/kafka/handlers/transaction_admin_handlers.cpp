#include <set>

#include "kafka/handlers/change_log.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/partition_reply.h"
#include "kafka/handlers/transaction_client.h"
#include "kafka/protocol/utf8.h"
#include "kafka/transaction/transaction_coordinator.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// Sends request to a partition, and passes the error and the reply to on_reply.
template <typename Request>
void query_data_partition(const Call& call, GroupId group, const Request& request, auto on_reply) {
  using Reply = typename Request::Reply;
  if (call.context.backend.get_format_version() < partition::kTransactionVersion)
    return on_reply(kUnsupportedVersion, Reply{});
  call.context.router.submit_request(
      group, partition::make_request(request),
      [on_reply = std::move(on_reply)](const vsr::Reply& reply) mutable {
        const Result<Reply> body = partition::parse_reply<Reply>(reply);
        if (reply.outcome != vsr::Outcome::kCompleted || !body)
          return on_reply(kNotLeaderOrFollower, Reply{});
        on_reply(KafkaError(static_cast<std::int16_t>(body->status)), *body);
      });
}

// Calls visit(group, result) for each partition of topics on which the user has right. results
// must not grow afterwards.
template <typename PartitionResult>
void visit_partitions(const Call& call, Right right, const TopicList<std::int32_t>& topics,
                      TopicList<PartitionResult>& results, auto visit) {
  // Repeating a partition must not multiply the work.
  std::set<GroupId> groups;
  results.reserve(topics.size());
  for (const auto& topic : topics) {
    const TopicAccess access = call.access_topic(right, topic.name);
    results.push_back({topic.name});
    results.back().partitions.reserve(topic.partitions.size());
    for (const std::int32_t index : topic.partitions) {
      PartitionResult& result = results.back().partitions.emplace_back();
      result.index = index;
      result.error = access.check_partition(index);
      if (result.error == kNoError && !groups.insert(access.get_group(index)).second)
        result.error = kInvalidRequest;
      if (result.error == kNoError) visit(access.get_group(index), result);
    }
  }
}

DescribedTransaction describe_record(const Call& call, const TransactionRecord& record) {
  DescribedTransaction result{.state = get_state_name(record),
                              .timeout_ms = record.timeout_ms,
                              .start_time_ms = record.is_idle() ? -1 : record.start_time_ms,
                              .producer_id = record.producer_id,
                              .producer_epoch = record.position.epoch};
  std::set<GroupId> participants = record.participants;
  for (const DecidedTransaction& decision : record.decisions)
    participants.insert(decision.participants.begin(), decision.participants.end());
  for (const GroupId group : participants) {
    const TopicInfo* topic = call.context.backend.find_topic_by_id(group.topic);
    if (!topic || !call.has_right(Right::kDescribe, ResourceKind::kTopic, topic->name)) continue;
    if (result.topics.empty() || result.topics.back().name != topic->name)
      result.topics.push_back({topic->name});
    result.topics.back().partitions.push_back(static_cast<std::int32_t>(group.partition));
  }
  return result;
}

// Ends the transaction that producer has open in group. The partition commits it if coordinator
// still stores its commit, and otherwise aborts it.
void end_decided_transaction(const CallPointer& call, GroupId coordinator, GroupId group,
                             std::int64_t producer_id, const partition::ParticipantState& producer,
                             Function<void(KafkaError)> on_done) {
  auto send_update = [=,
                      on_done = std::move(on_done)](const TransactionDescription& found) mutable {
    if (found.error != kNoError && found.error != kTransactionalIdNotFound)
      return on_done(kNotLeaderOrFollower);
    const partition::UpdateTransactionRequest update{
        found.record.make_update(producer.transactional_id, producer_id,
                                 {producer.position.epoch, producer.position.number + 1})};
    query_data_partition(
        *call, group, update,
        [on_done = std::move(on_done)](KafkaError error, const auto&) mutable { on_done(error); });
  };
  query_partition(*call, coordinator, {}, DescribeTransactionQuery{producer.transactional_id},
                  std::move(send_update));
}

// An abort in one partition alone could tear a transaction, so its coordinator decides it first.
void abort_transaction(const CallPointer& call, GroupId group, std::int64_t producer_id,
                       const partition::ParticipantState& producer,
                       Function<void(KafkaError)> on_done) {
  const auto coordinator = locate_transaction(*call, Right::kWrite, producer.transactional_id);
  if (!coordinator) return on_done(coordinator.error());
  query_partition(*call, *coordinator, {},
                  AbortQuery{{producer.transactional_id, {producer_id}}, producer.position.number},
                  [=, on_done = std::move(on_done)](const TransactionResponse& response) mutable {
                    if (response.error != kNoError) return on_done(kNotLeaderOrFollower);
                    end_decided_transaction(call, *coordinator, group, producer_id, producer,
                                            std::move(on_done));
                  });
}

void write_abort_marker(const CallPointer& call, GroupId group, ProducerIdentity identity,
                        Function<void(KafkaError)> on_done) {
  query_data_partition(
      *call, group, partition::DescribeProducersRequest{},
      [call, group, identity, on_done = std::move(on_done)](
          KafkaError error, const partition::DescribeProducersReply& reply) mutable {
        const auto found = reply.producers.find(identity.producer_id);
        if (error != kNoError || found == reply.producers.end() || !found->second.first_offset)
          return on_done(error);
        if (found->second.position.epoch != identity.epoch) return on_done(kInvalidProducerEpoch);
        // The transaction may have opened after the client abandoned its request.
        if (!call->is_client_connected()) return on_done(kRequestTimedOut);
        abort_transaction(call, group, identity.producer_id, found->second, std::move(on_done));
      });
}

}  // namespace

void handle_request(const CallPointer& call, const DescribeProducersRequest& request) {
  call->is_repeatable = true;
  const auto response = std::make_shared<PartialResponse<DescribeProducersRequest>>(call);
  const std::int64_t now_ms = call->context.loop.get_wall_time().time_since_epoch().count();
  const auto describe_partition = [&](GroupId group, PartitionProducers& result) {
    response->start_part();
    query_data_partition(
        *call, group, partition::DescribeProducersRequest{},
        [response, &result, now_ms](KafkaError error,
                                    const partition::DescribeProducersReply& reply) {
          result.error = error;
          for (const auto& [producer_id, producer] : reply.producers) {
            result.producers.push_back(
                {.producer_id = producer_id,
                 .producer_epoch = producer.position.epoch,
                 .last_timestamp = now_ms - (reply.log_time - producer.change_time),
                 .transaction_start_offset = producer.first_offset.value_or(Offset{-1}).value});
          }
          response->finish_part();
        });
  };
  visit_partitions(*call, Right::kRead, request.topics, response->message.topics,
                   describe_partition);
  response->finish_part();
}

void handle_request(const CallPointer& call, const WriteTxnMarkersRequest& request) {
  const auto response = std::make_shared<PartialResponse<WriteTxnMarkersRequest>>(call);
  const bool is_allowed = call->check_cluster_right(Right::kAdminister);
  const ChangeLog log(*call, WriteTxnMarkersRequest::kApi.name);
  response->message.markers.reserve(request.markers.size());
  for (const WritableMarker& marker : request.markers) {
    const auto write_marker = [&](GroupId group, PartitionError& result) {
      // Only a coordinator commits.
      if (marker.is_commit) result.error = kInvalidRequest;
      if (!is_allowed) result.error = kClusterAuthorizationFailed;
      if (result.error != kNoError) return;
      response->start_part();
      write_abort_marker(call, group, {marker.producer_id, marker.producer_epoch},
                         [response, &result, log,
                          subject = fmt::format("group={} producer_id={}", group,
                                                marker.producer_id)](KafkaError error) {
                           log.log_change(subject, result.error = error);
                           response->finish_part();
                         });
    };
    response->message.markers.push_back({marker.producer_id});
    visit_partitions(*call, Right::kDescribe, marker.topics,
                     response->message.markers.back().topics, write_marker);
  }
  response->finish_part();
}

void handle_request(const CallPointer& call, const DescribeTransactionsRequest& request) {
  call->is_repeatable = true;
  const auto response = std::make_shared<PartialResponse<DescribeTransactionsRequest>>(call);
  // Repeating an ID must not multiply the size of the response.
  for (const std::string& transactional_id :
       std::set(request.transactional_ids.begin(), request.transactional_ids.end())) {
    const auto store_result = [call, response,
                               transactional_id](const TransactionDescription& found) {
      DescribedTransaction result{.error = found.error};
      if (found.error == kNoError) result = describe_record(*call, found.record);
      result.transactional_id = transactional_id;
      replace_invalid_utf8(result);
      response->message.transactions.push_back(std::move(result));
      response->finish_part();
    };
    response->start_part();
    if (const auto partition = locate_transaction(*call, Right::kDescribe, transactional_id)) {
      query_partition(*call, *partition, {}, DescribeTransactionQuery{transactional_id},
                      store_result);
    } else {
      store_result({partition.error()});
    }
  }
  response->finish_part();
}

}  // namespace vrlog::kafka
