#include <absl/container/flat_hash_map.h>

#include "base/ring_queue.h"
#include "kafka/connection/connection.h"
#include "kafka/connection/fetch_waits.h"
#include "kafka/handlers/change_log.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/partition_reply.h"
#include "kafka/handlers/query_pacer.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

partition::ListOffsetRequest make_query(const ListOffsetsPartition& query) {
  return {.timestamp =
              query.timestamp == kEarliestLocalTimestamp ? kEarliestTimestamp : query.timestamp,
          .isolation = query.is_read_committed ? partition::Isolation::kCommitted
                                               : partition::Isolation::kUnknown};
}

partition::EpochEndRequest make_query(const EpochPartition& query) {
  return {.epoch = LeaderEpoch(query.leader_epoch)};
}

partition::DeleteRecordsRequest make_query(const DeleteRecordsPartition& query) {
  return {.offset = Offset{query.offset}};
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

template <typename Query>
void store_reply(const Query& query, const vsr::Reply& reply, auto& result) {
  typename decltype(make_query(query))::Reply body;
  result.error = parse_read_reply(reply, query.current_leader_epoch, body);
  store_result(body, result);
}

void store_reply(const DeleteRecordsPartition& /*query*/, const vsr::Reply& reply,
                 DeleteRecordsPartitionResponse& result) {
  using Body = partition::DeleteRecordsReply;
  Body body{.status = partition::Status::kRetry};
  if (reply.outcome == vsr::Outcome::kCompleted) {
    body = partition::parse_reply<Body>(reply).value_or(
        Body{.status = partition::Status::kUnsupportedVersion});
  }
  result.error = KafkaError(static_cast<std::int16_t>(body.status));
  result.low_watermark = body.low_watermark.value;
}

void submit_query(const CallPointer& call, GroupId group, const auto& query, auto& result,
                  Task on_done) {
  call->context.router.submit_blocking_request(
      group, partition::make_request(make_query(query)),
      call->is_active() ? call->get_connection().make_arrival().backlog.start
                        : call->context.get_coarse_time(),
      [query, &result, on_done = std::move(on_done)](const vsr::Reply& reply) mutable {
        store_reply(query, reply, result);
        on_done();
      });
}

// A repeated or delayed deletion could follow the undelete of its records.
void submit_query(const CallPointer& call, GroupId group, const DeleteRecordsPartition& query,
                  DeleteRecordsPartitionResponse& result, Task on_done) {
  vsr::Request request = partition::make_request(make_query(query));
  request.is_ordered = true;
  call->is_repeatable = false;
  call->context.router.submit_unsequenced_request(
      group, std::move(request),
      {call->get_connection().get_accept_time(), call->context.get_coarse_time()},
      [query, &result, on_done = std::move(on_done)](const vsr::Reply& reply) mutable {
        store_reply(query, reply, result);
        on_done();
      });
}

// librdkafka's bindings send software names of their own, and it knows only this version.
bool may_be_librdkafka(const Call& call) {
  constexpr ApiVersion kLibrdkafkaVersion = 2;
  return call.frame.version == kLibrdkafkaVersion &&
         call.get_connection().get_session().software == ClientSoftware::kOther;
}

// See ValidationTracker. A second query finds where the client's current epoch starts, which is the
// end of the requested one unless a Fetch can have returned records of an epoch in between.
void run_query(const CallPointer& call, GroupId group, const EpochPartition& query,
               EpochEndOffset& result, Task on_done) {
  if (!may_be_librdkafka(*call) || query.leader_epoch < 0 ||
      query.leader_epoch >= query.current_leader_epoch) {
    return submit_query(call, group, query, result, std::move(on_done));
  }
  struct Queries {
    EpochEndOffset previous_epoch_end;
    int pending_count = 2;
    Task on_done;
  };
  const auto queries = std::make_shared<Queries>(Queries{.on_done = std::move(on_done)});
  const auto handle_reply = [call, group, query, &result, queries,
                             arrival_time = call->context.loop.get_monotonic_time()] {
    if (--queries->pending_count > 0) return;
    KafkaError error = result.error != kNoError ? result.error : queries->previous_epoch_end.error;
    if (error == kNoError && call->is_active() &&
        call->get_connection().get_fetch_waits().get_validations().claim_refusal(
            group, query, result.end_offset != queries->previous_epoch_end.end_offset, arrival_time,
            call->context.loop.get_monotonic_time())) {
      error = kFencedLeaderEpoch;
    }
    if (error != kNoError) result = {.error = error, .index = result.index};
    queries->on_done();
  };
  EpochPartition previous_epoch_query = query;
  previous_epoch_query.leader_epoch = query.current_leader_epoch - 1;
  submit_query(call, group, query, result, handle_reply);
  submit_query(call, group, previous_epoch_query, queries->previous_epoch_end, handle_reply);
}

void run_query(const CallPointer& call, GroupId group, const ListOffsetsPartition& query,
               ListOffsetsPartitionResponse& result, Task on_done) {
  // For the timestamps -1, -2 and so on.
  constexpr std::array kFirstVersions{1, 1, 7, 8, 9, 11};
  if (query.timestamp < -std::ssize(kFirstVersions) ||
      (query.timestamp < 0 && call->frame.version < kFirstVersions.at(-1 - query.timestamp))) {
    result.error = kUnsupportedVersion;
    return on_done();
  }
  // Without tiered storage, these offsets are -1.
  if (query.timestamp == kLatestTieredTimestamp ||
      query.timestamp == kEarliestPendingUploadTimestamp)
    return on_done();
  submit_query(call, group, query, result, [&result, on_done = std::move(on_done)]() mutable {
    // A primary before release 1.4 lacks kMaxTimestamp.
    if (result.error == kInvalidRequest) result.error = kUnsupportedVersion;
    on_done();
  });
}

// The topic and the high watermark are resolved while the client is connected, so a deletion that
// reaches the primary after its client has abandoned it includes no later append.
void run_query(const CallPointer& call, GroupId group, const DeleteRecordsPartition& query,
               DeleteRecordsPartitionResponse& result, Task on_done) {
  if (call->context.backend.get_format_floor() < partition::DeleteRecordsRequest::kFirstVersion) {
    result.error = kUnsupportedVersion;
  } else if (!call->is_client_connected()) {
    result.error = kNotLeaderOrFollower;
  }
  if (result.error != kNoError) return on_done();
  if (query.offset != DeleteRecordsPartition::kHighWatermark) {
    return submit_query(call, group, query, result, std::move(on_done));
  }
  const auto latest = std::make_shared<ListOffsetsPartitionResponse>();
  submit_query(call, group, ListOffsetsPartition{.timestamp = partition::kLatestTimestamp}, *latest,
               [call, group, latest, &result, on_done = std::move(on_done)]() mutable {
                 result.error = latest->error;
                 if (!call->is_active()) return on_done();
                 run_query(call, group, DeleteRecordsPartition{.offset = latest->offset}, result,
                           std::move(on_done));
               });
}

// Starts the queries of one request in bursts. It drops the rest if the request becomes inactive.
class QueryQueue : public std::enable_shared_from_this<QueryQueue> {
 public:
  // Starts a query, and calls on_done when it is answered.
  using QueryStarter = Function<void(Task on_done)>;

  QueryQueue(CallPointer call, RingQueue<QueryStarter> queries)
      : call_(std::move(call)), queries_(std::move(queries)) {}

  void start_burst() {
    std::size_t count = pacer_.start_burst(unanswered_count_, call_->context.get_coarse_time());
    for (; count > 0 && !queries_.empty(); --count) {
      ++unanswered_count_;
      queries_.pop_element()([self = shared_from_this()] {
        --self->unanswered_count_;
        self->schedule_burst();
      });
    }
    schedule_burst();
  }

 private:
  void schedule_burst() {
    if (queries_.empty()) return;
    call_->start_timer(pacer_.plan_next_burst(unanswered_count_, call_->context.get_coarse_time()),
                       [self = shared_from_this()] { self->start_burst(); });
  }

  const CallPointer call_;
  RingQueue<QueryStarter> queries_;
  std::size_t unanswered_count_ = 0;
  QueryPacer pacer_ = QueryPacer::create_for_scan(queries_.size());
};

// Sends one query to each partition of request, and answers when all have replied.
template <typename Request>
void query_partitions(const CallPointer& call, const Request& request,
                      Right right = Right::kDescribe) {
  call->is_repeatable = true;
  const auto response = std::make_shared<PartialResponse<Request>>(call);
  RingQueue<QueryQueue::QueryStarter> queries;
  // Callbacks refer to the elements, so the vectors must not grow.
  response->message.topics.reserve(request.topics.size());
  // A repeated partition is ambiguous, and must not multiply the work.
  absl::flat_hash_map<std::pair<std::string_view, std::int32_t>, int> query_counts;
  for (const auto& topic : request.topics) {
    for (const auto& query : topic.partitions) ++query_counts[{topic.name, query.index}];
  }
  for (const auto& topic : request.topics) {
    const TopicAccess access = call->access_topic(right, topic.name);
    if constexpr (std::same_as<Request, DeleteRecordsRequest>) {
      log_denied_change(*call, Request::kApi.name, topic.name, access.error);
    }
    auto& topic_result = response->message.topics.emplace_back();
    topic_result.name = topic.name;
    topic_result.partitions.reserve(topic.partitions.size());
    for (const auto& query : topic.partitions) {
      auto& result = topic_result.partitions.emplace_back();
      result.index = query.index;
      result.error = call->context.check_serving(access, query.index);
      if (result.error == kNoError && query_counts[{topic.name, query.index}] > 1) {
        result.error = kInvalidRequest;
      }
      if (std::same_as<Request, DeleteRecordsRequest> && result.error == kNoError &&
          !access.topic->has_delete_policy)
        result.error = kPolicyViolation;
      if (result.error != kNoError) continue;
      response->start_part();
      Task on_done = [response] { response->finish_part(); };
      if constexpr (std::same_as<Request, DeleteRecordsRequest>) {
        on_done = [log = ChangeLog(*call, Request::kApi.name), response, &result,
                   subject = fmt::format("topic={:?} partition={} offset={}", topic.name,
                                         query.index, query.offset)] {
          log.log_change(subject, result.error);
          response->finish_part();
        };
      }
      queries.push_element([call, group = access.get_group(query.index), query, &result,
                            on_done = std::move(on_done)](Task notify_queue) mutable {
        run_query(call, group, query, result,
                  [notify_queue = std::move(notify_queue), on_done = std::move(on_done)]() mutable {
                    notify_queue();
                    on_done();
                  });
      });
    }
  }
  std::make_shared<QueryQueue>(call, std::move(queries))->start_burst();
  response->finish_part();
}

}  // namespace

void handle_request(const CallPointer& call, const ListOffsetsRequest& request) {
  if (call->context.choose_isolation(request.isolation_level) != partition::Isolation::kCommitted)
    return query_partitions(call, request);
  ListOffsetsRequest committed_request = request;
  for (auto& topic : committed_request.topics) {
    for (ListOffsetsPartition& query : topic.partitions) query.is_read_committed = true;
  }
  query_partitions(call, committed_request);
}

void handle_request(const CallPointer& call, const OffsetForLeaderEpochRequest& request) {
  query_partitions(call, request);
}

void handle_request(const CallPointer& call, const DeleteRecordsRequest& request) {
  query_partitions(call, request, Right::kAdminister);
}

}  // namespace vrlog::kafka
