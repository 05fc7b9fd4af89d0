#include "kafka/connection/response_pipeline.h"

#include "base/probe.h"
#include "kafka/connection/connection.h"
#include "kafka/connection/duplicate_search.h"
#include "partition/producer_table.h"
#include "partition/record_batch.h"
#include "partition/requests.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxPendingAppendCount = 8192;
constexpr std::size_t kMaxPendingBatchSize = std::size_t{16} << 20U;
constexpr std::size_t kMaxRefusalCount = 16384;
constexpr std::uint32_t kMaxDuplicateSearchCount = 32;
// An idle connection keeps its queues only up to this capacity.
constexpr std::size_t kIdleAppendCapacity = 16;
constexpr std::size_t kIdleResponseSize = 1024;
constexpr ApiVersion kFirstRecordBatchVersion = 3;
constexpr ApiVersion kFirstLeaderHintVersion = 10;

// Sets result.error if the request or the batch in records is invalid.
void validate_records(const ProduceRequest& request, ApiVersion version, const TopicInfo& topic,
                      const io::Clock& clock, BatchValidator* validator, Buffer& records,
                      ProducePartitionResponse& result) {
  if (version < kFirstRecordBatchVersion) {
    result.error = kUnsupportedVersion;
  } else if (request.acks < -1 || request.acks > 1) {
    result.error = kInvalidRequiredAcks;
  } else if (auto validity =
                 validator != nullptr && validator->has_result(records)
                     ? validator->take_result(records)
                     : partition::validate_batch(records, get_batch_limits(topic, version, clock));
             !validity) {
    result.error = KafkaError(static_cast<std::int16_t>(validity.error().status));
    result.error_message = std::move(validity.error().message);
  }
}

// Returns the error of an append, and stores its offsets in result.
KafkaError parse_append_reply(const vsr::Reply& reply, partition::AppendReply& result) {
  if (reply.outcome == vsr::Outcome::kNotExecuted) return kNotLeaderOrFollower;
  if (reply.outcome == vsr::Outcome::kCompleted) {
    if (const auto body = partition::parse_reply<partition::AppendReply>(reply)) {
      result = *body;
      return KafkaError(static_cast<std::int16_t>(result.status));
    }
  }
  // librdkafka reports this error as "possibly persisted", and kNotLeaderOrFollower as "not".
  hit_probe<"kafka.append_outcome_unknown">();
  return kRequestTimedOut;
}

// All batches of a request come from one producer.
bool has_awaited_unsequenced_batch(const ProduceRequest& request) {
  return request.acks != 0 && !request.topics.empty() &&
         !request.topics.front().partitions.empty() &&
         !partition::has_idempotent_header(request.topics.front().partitions.front().records);
}

// Overwrites the fields that follow ProducePartitionResponse::result_position.
void overwrite_result(std::uint8_t* output, ApiVersion version, KafkaError error,
                      const partition::AppendReply& result) {
  boost::endian::store_big_s16(output, error.value);
  boost::endian::store_big_s64(output + 2, result.base_offset.value);
  boost::endian::store_big_s64(output + 10, result.append_time);
  if (version >= 5) boost::endian::store_big_s64(output + 18, result.start_offset.value);
}

}  // namespace

bool ResponsePipeline::is_full() const {
  return appends_.size() >= kMaxPendingAppendCount || pending_batch_size_ >= kMaxPendingBatchSize;
}

bool ResponsePipeline::is_producer_window_full() const {
  return appends_.size() >= partition::kProducerWindowSize;
}

bool ResponsePipeline::admit_bulk_request(std::size_t size) {
  light_since_ = context_.get_coarse_time() + BulkScheduler::kActivityTimeout;
  if (!next_ticket_) {
    next_ticket_ = std::make_unique<BulkScheduler::Ticket>(context_.bulk_scheduler, size,
                                                           [this] { connection_.update_state(); });
    context_.statistics.deferred_request_count += is_waiting_for_admission();
  }
  return next_ticket_->is_admitted();
}

// Inlining the codec saves about 45 ns a request (journal/design/kafka-produce-path.md).
[[gnu::flatten]] Result<> ResponsePipeline::dispatch_request(const RequestFrame& frame,
                                                             bool is_client_checked) {
  ProduceRequest& request = context_.produce_request;
  ProduceResponse& response = context_.produce_response;
  if (Result<> decoded = decode_request(frame, request); !decoded) {
    request = {};
    return decoded;
  }
  if ((!is_client_checked && has_awaited_unsequenced_batch(request) && !check_client(frame)) ||
      (!validator_ && needs_codec(context_.backend, request) && !start_validation(frame))) {
    request = {};
    return {};
  }
  if (request.transactional_id && !fence_check_ && !start_fence_check(frame)) [[unlikely]] {
    request = {};
    return {};
  }
  release_withheld_responses();
  const std::size_t first_append_index = appends_.size();
  response.node_endpoints.clear();
  response.topics.resize(request.topics.size());
  for (auto topic_result = response.topics.begin(); auto& topic : request.topics) {
    const TopicAccess access =
        context_.access_topic(session_.sasl.user_name, Right::kWrite, topic.name);
    topic_result->name = topic.name;
    topic_result->partitions.resize(topic.partitions.size());
    for (auto result = topic_result->partitions.begin(); auto& partition : topic.partitions) {
      result->index = partition.index;
      if (access.check_partition(partition.index) == kUnknownTopicOrPartition &&
          request.acks != 0 && is_valid_topic_name(topic.name)) [[unlikely]] {
        confirm_absence(frame.version, std::string(topic.name), *result++);
        continue;
      }
      dispatch_batch(frame, access, std::move(partition.records), *result++);
    }
    ++topic_result;
  }
  response.throttle_time_ms = 0;
  if (ClientThrottle* throttle = connection_.get_throttle()) [[unlikely]] {
    throttle->record_usage(QuotaKind::kProducerByteRate, static_cast<double>(frame.bytes.size()));
    response.throttle_time_ms = throttle->get_throttle_time_ms();
  }
  expects_responses_ = request.acks != 0;
  if (expects_responses_) encode_response(frame, first_append_index);
  validator_.reset();
  fence_check_.reset();
  next_ticket_.reset();
  return {};
}

[[gnu::noinline]] bool ResponsePipeline::check_client(const RequestFrame& frame) {
  using enum ClientLiveness::Verdict;
  constexpr std::string_view kReason = "the client has abandoned a batch without idempotence";
  const auto verdict = connection_.is_closing() ? kConnected : liveness_.check_client();
  if (verdict == kLeft) connection_.close_after_responses(kReason);
  if (verdict != kNeedsProbe) return true;
  // After an earlier probe's byte, this probe waits for the rest of that response.
  const bool is_byte_written = !std::exchange(is_first_byte_sent_, true);
  if (is_byte_written) connection_.write_bytes(std::array<std::uint8_t, 1>{});
  const auto on_done = [this, frame, kReason](bool is_connected) {
    if (!is_connected) connection_.close_after_responses(kReason);
    const Result<> result = dispatch_request(frame, true);
    CHECK(result, "{}", result.error().message);
    connection_.update_state();
  };
  liveness_.start_probe(on_done, is_byte_written);
  return false;
}

[[gnu::noinline]] bool ResponsePipeline::start_validation(const RequestFrame& frame) {
  validator_ = std::make_unique<BatchValidator>(context_, session_.sasl.user_name, frame,
                                                context_.produce_request);
  return validator_->validate_batches([this] {
    const Result<> result = dispatch_request(RequestFrame(validator_->get_frame()), true);
    CHECK(result, "{}", result.error().message);
    connection_.update_state();
  });
}

[[gnu::noinline]] bool ResponsePipeline::start_fence_check(const RequestFrame& frame) {
  const ClientHints& hints = connection_.get_hints();
  const bool is_atomic = !hints.has_software_name();
  if (!is_atomic && !hints.get_transaction_traits().needs_leader_hint) return true;
  fence_check_ = std::make_unique<BatchFenceCheck>(context_, session_, frame,
                                                   context_.produce_request, is_atomic);
  return fence_check_->start_probes([this] {
    const Result<> result = dispatch_request(RequestFrame(fence_check_->get_frame()), true);
    CHECK(result, "{}", result.error().message);
    connection_.update_state();
  });
}

Buffer ResponsePipeline::cancel_validation() {
  Buffer frame = (validator_ ? validator_->get_frame() : fence_check_->get_frame()).bytes;
  validator_.reset();
  fence_check_.reset();
  return frame;
}

[[gnu::noinline]] void ResponsePipeline::apply_fence_check(ApiVersion version, GroupId group,
                                                           ProducePartitionResponse& result) {
  result.error = fence_check_->get_error(group);
  if (result.error != kNotEnoughReplicas || version < kFirstLeaderHintVersion ||
      !connection_.get_hints().get_transaction_traits().needs_leader_hint)
    return;
  result.current_leader = context_.add_leader_hint(group, context_.produce_response.node_endpoints,
                                                   /*may_name_local_node=*/true);
  if (result.current_leader) result.error = kNotLeaderOrFollower;
}

void ResponsePipeline::dispatch_batch(const RequestFrame& frame, const TopicAccess& access,
                                      Buffer records, ProducePartitionResponse& result) {
  const ProduceRequest& request = context_.produce_request;
  const ApiVersion version = frame.version;
  result.error_message.reset();
  result.current_leader.reset();
  result.error = access.check_partition(result.index);
  if (result.error == kNoError)
    validate_records(request, version, *access.topic, context_.loop, validator_.get(), records,
                     result);
  const bool is_transactional = partition::has_transactional_header(records);
  if ((is_transactional || request.transactional_id) && result.error == kNoError) [[unlikely]]
    result.error = check_transactional_id(is_transactional);
  // The batch can be the retry of one that was stored under a higher limit.
  const bool is_lookup = result.error == kMessageTooLarge && !access.topic->is_mirror_target &&
                         !is_transactional && partition::has_idempotent_header(records);
  if (is_lookup) [[unlikely]] {
    records = Buffer::copy_from(Bytes(records).first(storage::kBatchHeaderSize));
    result.error = kNoError;
  }

  BatchIdentity batch;
  if (result.error == kNoError) {
    batch = identify_batch(access.get_group(result.index), partition::BatchView(records));
    result.error = session_.refusals.admit_batch(batch);
    if (fence_check_ && result.error == kNoError) [[unlikely]]
      apply_fence_check(version, batch.group, result);
  }
  if (result.error == kNoError && connection_.get_hints().should_refuse_batch(
                                      batch.group, batch.producer_id >= 0 && request.acks != 0)) {
    result.error = kNotLeaderOrFollower;
  }
  if (result.error == kNoError) {
    const bool can_follow_hint = version >= kFirstLeaderHintVersion;
    if (!connection_.is_closing() && context_.backend.should_serve(batch.group, can_follow_hint)) {
      // A slice would keep the whole request in memory, while only its own size is accounted.
      if (frame.bytes.size() > (2 * records.size()) + 512) records = Buffer::copy_from(records);
      return submit_batch(version, *access.topic, batch, std::move(records), is_lookup);
    }
    result.error = kNotLeaderOrFollower;
  }
  result.error = record_result(batch, result.error, request.acks != 0);
  if (result.error == kNotLeaderOrFollower && !result.current_leader) {
    result.current_leader = connection_.get_hints().add_leader_hint(
        batch.group, context_.produce_response.node_endpoints);
  }
}

[[gnu::noinline]] KafkaError ResponsePipeline::check_transactional_id(bool is_transactional) {
  const std::optional<std::string>& transactional_id = context_.produce_request.transactional_id;
  // A client that names a transactional ID expects a transaction.
  if (!is_transactional)
    return transactional_id->empty() ? kNoError : kTransactionalIdAuthorizationFailed;
  if (!transactional_id || !context_.has_right(session_.sasl.user_name, Right::kWrite,
                                               ResourceKind::kTransactionalId, *transactional_id)) {
    ++context_.statistics.denied_access_count;
    return kTransactionalIdAuthorizationFailed;
  }
  // This node can be the last to learn of a finalize.
  return context_.backend.get_format_version() < partition::kTransactionVersion
             ? kNotLeaderOrFollower
             : kNoError;
}

[[gnu::noinline]] vsr::Request ResponsePipeline::make_transactional_request(
    const BatchIdentity& batch, Buffer records) {
  RetryProofs& proofs = session_.retry_proofs;
  const std::uint64_t proven_version =
      proofs.is_empty() ? 0
                        : std::max(proofs.take_version(identify_retry(batch)),
                                   proofs.take_version(identify_participant(
                                       batch.group, batch.producer_id, batch.producer_epoch)));
  return partition::make_append_request(
      {.transactional_id = *context_.produce_request.transactional_id,
       .sender = {.connection_nonce = session_.nonce, .proven_version = proven_version},
       .batch = std::move(records)});
}

[[gnu::noinline]] void ResponsePipeline::confirm_absence(ApiVersion version, std::string topic_name,
                                                         ProducePartitionResponse& result) {
  result = {.index = result.index};
  // The partition can appear before the response, and a later batch must not overtake this one.
  close_after_refusal(kUnknownTopicOrPartition);
  const std::uint64_t append_number = add_append({.version = version});
  absent_partitions_.push_back({append_number, std::move(topic_name), result.index});
  if (absent_partitions_.size() > 1) return;
  // The response is encoded by then.
  context_.loop.defer_task([this] {
    context_.metadata_barrier.add_waiter(
        [this, partitions = std::exchange(absent_partitions_, {})](bool is_current) {
          for (const AbsentPartition& partition : partitions) {
            const TopicInfo* topic = context_.backend.find_topic(partition.topic_name);
            const bool is_absent =
                is_current && (topic == nullptr || static_cast<std::uint32_t>(partition.index) >=
                                                       topic->partition_count);
            complete_append(partition.append_number,
                            is_absent ? kUnknownTopicOrPartition : kNotLeaderOrFollower, {});
          }
        });
  });
}

std::uint64_t ResponsePipeline::add_append(PendingAppend append) {
  append.dispatch_time = context_.get_coarse_time();
  append.response_position = base_position_ + responses_.size();
  if (appends_.full()) appends_.set_capacity(std::max<std::size_t>(2 * appends_.size(), 2));
  appends_.push_back(std::move(append));
  return first_append_number_ + appends_.size() - 1;
}

void ResponsePipeline::submit_batch(ApiVersion version, const TopicInfo& topic,
                                    const BatchIdentity& batch, Buffer records, bool is_lookup) {
  const std::uint64_t append_number =
      add_append({.batch = batch,
                  .records = batch.producer_id >= 0 ? records : Buffer(),
                  .batch_size = static_cast<std::uint32_t>(records.size()),
                  .version = version,
                  .is_lookup = is_lookup,
                  .ticket = std::move(next_ticket_)});
  pending_batch_size_ += records.size();
  context_.statistics.pending_append_size += records.size();
  vsr::Request request = partition::BatchView(records).is_transactional()
                             ? make_transactional_request(batch, std::move(records))
                             : partition::make_append_request(std::move(records));
  const bool has_response = context_.produce_request.acks != 0;
  request.requester =
      has_response
          ? vsr::Requester{session_.nonce, context_.produce_request.timeout_ms * 1ms, &liveness_}
          : vsr::Requester{session_.nonce, vsr::Requester::kNoTimeout};
  if (is_lookup) request.offset_count = 0;
  if (topic.is_mirror_target && partition::is_mirrored(request.body) &&
      !partition::is_skip_batch(request.body)) [[unlikely]]
    appends_.back().batch.record_count = static_cast<std::int32_t>(request.offset_count);
  const auto on_reply = [this, append_number](const vsr::Reply& reply) {
    handle_append_reply(append_number, reply);
  };
  if (batch.producer_id >= 0)
    return context_.router.submit_request(batch.group, std::move(request), on_reply);
  vsr::Arrival arrival = connection_.make_arrival();
  // With acks=0 the client would not learn of a refusal, so a mere quota would lose its records.
  if (has_response && topic.checks_origins)
    request.origin = connection_.get_unsequenced_appends().make_origin(batch.group);
  if (!has_response || topic.checks_origins) arrival.backlog = arrival.silence = {};
  context_.router.submit_unsequenced_request(batch.group, std::move(request), arrival, on_reply);
}

void ResponsePipeline::encode_response(const RequestFrame& frame, std::size_t first_append_index) {
  const ProduceResponse& response = context_.produce_response;
  append_response<ProduceRequest>(responses_, response, frame.version, frame.correlation_id);
  std::size_t append_index = first_append_index;
  for (const auto& topic : response.topics) {
    for (const ProducePartitionResponse& result : topic.partitions) {
      if (result.error != kNoError) continue;
      appends_[append_index++].result_position = base_position_ + result.result_position.value;
    }
  }
  if (appends_.empty()) send_complete_responses();
}

void ResponsePipeline::handle_append_reply(std::uint64_t append_number, const vsr::Reply& reply) {
  partition::AppendReply result;
  const KafkaError error = parse_append_reply(reply, result);
  const BatchIdentity& batch = appends_[append_number - first_append_number_].batch;
  const bool is_out_of_order = error == kOutOfOrderSequenceNumber;
  if (batch.producer_id >= 0) {
    // A primary of release 1.4 takes the header for a malformed batch.
    if (result.status == partition::Status::kInvalidRequest &&
        appends_[append_number - first_append_number_].is_lookup)
      return complete_append(append_number, kMessageTooLarge, {});
    if (result.fence_version != 0) [[unlikely]]
      session_.retry_proofs.record_refusal(identify_retry(batch), result.fence_version,
                                           context_.loop.get_monotonic_time());
    // The search could find the original of a transactional batch in an aborted transaction.
    if (is_out_of_order && !partition::has_transactional_header(
                               appends_[append_number - first_append_number_].records))
      return search_for_original(append_number);
  } else if (error == kNoError) {
    connection_.get_unsequenced_appends().record_stored_batch(batch.group, result.base_offset);
  } else if (reply.outcome == vsr::Outcome::kCompleted) {
    context_.router.cancel_resubmissions(batch.group);
    if (is_out_of_order) return refuse_overtaken_batch(append_number);
  }
  // After kNotLeaderOrFollower, librdkafka would send the batch again even with retries=0, behind
  // those that it has meanwhile sent to another node.
  const bool was_held = batch.producer_id < 0 && reply.outcome == vsr::Outcome::kNotExecuted &&
                        connection_.get_hints().has_software_name();
  complete_append(append_number, was_held ? kRequestTimedOut : error, result);
}

[[gnu::noinline]] void ResponsePipeline::refuse_overtaken_batch(std::uint64_t append_number) {
  PendingAppend& append = appends_[append_number - first_append_number_];
  const std::optional<KafkaError> error =
      connection_.is_closing()
          ? std::nullopt
          : connection_.get_unsequenced_appends().redirect_client(append.batch.group);
  append.is_redirected = error.has_value();
  if (!error && !connection_.is_closing()) {
    // An error and then a close would cost sarama and kafka-go two of their few attempts.
    is_withholding_ = appends_.front().response_position == appends_.back().response_position;
    if (!connection_.get_hints().is_librdkafka()) connection_.enable_close_delay();
  }
  complete_append(append_number, error.value_or(kRequestTimedOut), {});
}

[[gnu::noinline]] void ResponsePipeline::search_for_original(std::uint64_t append_number) {
  if (context_.duplicate_search_count == kMaxDuplicateSearchCount) {
    return complete_append(append_number, kRequestTimedOut, {});
  }
  ++context_.duplicate_search_count;
  const auto on_done = [this, append_number](const partition::AppendReply& result) {
    --context_.duplicate_search_count;
    const KafkaError error(static_cast<std::int16_t>(result.status));
    complete_append(append_number, is_retriable(error) ? kRequestTimedOut : error, result);
  };
  const PendingAppend& append = appends_[append_number - first_append_number_];
  find_original_batch(context_, append.batch, append.records, on_done);
}

void ResponsePipeline::complete_append(std::uint64_t append_number, KafkaError error,
                                       const partition::AppendReply& result) {
  PendingAppend& append = appends_[append_number - first_append_number_];
  const bool has_response = append.result_position != 0;
  if (append.is_redirected) [[unlikely]] {
    ++context_.statistics.refused_batch_count;
  } else {
    error = record_result(append.batch, error, has_response);
  }
  if (has_response) {
    overwrite_result(responses_.data() + (append.result_position - base_position_), append.version,
                     error, result);
  }

  ServerStatistics& statistics = context_.statistics;
  if (error == kNoError) {
    required_position_ = std::max(required_position_, append.response_position + 1);
    ++statistics.appended_batch_count;
    statistics.appended_record_count += append.batch.record_count;
    statistics.appended_byte_count += append.batch_size;
    connection_.record_traffic(
        append.batch.group,
        {append.batch_size, static_cast<std::uint64_t>(append.batch.record_count)});
    const MonotonicTime now = context_.get_coarse_time();
    statistics.append_latency.record_latency(now - append.dispatch_time);
    if (append.dispatch_time >= light_since_)
      context_.bulk_scheduler.record_light_append(now, now - append.dispatch_time,
                                                  append.batch_size);
  }
  statistics.pending_append_size -= append.batch_size;
  pending_batch_size_ -= append.batch_size;
  append.is_complete = true;
  append.records = {};
  append.ticket.reset();
  if (append_number != first_append_number_) return;

  for (; !appends_.empty() && appends_.front().is_complete; ++first_append_number_) {
    appends_.pop_front();
  }
  send_complete_responses();
  connection_.update_state();
}

[[gnu::noinline]] KafkaError ResponsePipeline::record_result(const BatchIdentity& batch,
                                                             KafkaError error, bool has_response) {
  error = session_.refusals.record_result(batch, error);
  if (error == kNoError) return error;
  ++context_.statistics.refused_batch_count;
  const bool is_tracked =
      batch.producer_id >= 0 && session_.refusals.get_refusal_count() <= kMaxRefusalCount;
  // Closing is the only signal of an error for acks=0. After any other untracked batch, it keeps
  // the batches that the client has already sent from being stored ahead of the retry.
  if (!has_response || (is_retriable(error) && !is_tracked)) close_after_refusal(error);
  return error;
}

void ResponsePipeline::close_after_refusal(KafkaError error) {
  if (connection_.is_closing()) return;
  hit_probe<"kafka.closed_after_refusal">();
  // KafkaJS requests Metadata on this connection, and keeps its leader if that request fails.
  if (!connection_.get_hints().has_software_name() && context_.backend.is_isolated())
    connection_.enable_close_delay();
  connection_.close_after_responses(
      fmt::format("a batch was refused with error={}", get_error_name(error)));
}

void ResponsePipeline::write_chunk(const Buffer& chunk) {
  release_withheld_responses();
  if (!appends_.empty()) return responses_.append(chunk);
  connection_.write_buffer(chunk);
}

// A client that sends without waiting needs the error, so that it sends no further successor.
void ResponsePipeline::release_withheld_responses() {
  if (std::exchange(is_withholding_, false)) [[unlikely]]
    send_complete_responses();
}

void ResponsePipeline::write_responses(Bytes bytes) {
  if (!std::exchange(is_first_byte_sent_, false)) [[likely]]
    return connection_.write_bytes(bytes);
  liveness_.record_output();
  if (bytes.front() != 0) return connection_.abort_connection("a response exceeds 16 MiB");
  connection_.write_bytes(bytes.subspan(1));
}

void ResponsePipeline::send_complete_responses() {
  if (is_withholding_ && required_position_ <= base_position_ + sent_size_) [[unlikely]]
    return;
  const std::size_t complete_size =
      appends_.empty() ? responses_.size() : appends_.front().response_position - base_position_;
  if (complete_size > sent_size_) {
    write_responses(Bytes(responses_).subspan(sent_size_, complete_size - sent_size_));
  }
  sent_size_ = complete_size;
  // Compacting only when the unsent bytes are the smaller part makes its cost linear.
  if (sent_size_ < get_unsent_size()) return;
  if (sent_size_ > 0)
    std::copy(responses_.begin() + sent_size_, responses_.end(), responses_.begin());
  responses_.truncate(get_unsent_size());
  base_position_ += std::exchange(sent_size_, 0);
  if (appends_.empty() &&
      (appends_.capacity() > kIdleAppendCapacity || complete_size > kIdleResponseSize)) {
    appends_.set_capacity(0);
    responses_ = {};
  }
}

}  // namespace vrlog::kafka
