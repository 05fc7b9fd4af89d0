#include "kafka/handlers/handlers.h"
#include "kafka/handlers/participant_proofs.h"
#include "kafka/handlers/transaction_client.h"

// Every node serves every transactional ID, by forwarding. An unknown outcome is NOT_COORDINATOR,
// which every client retries: after a timeout error, librdkafka would ask for an abort.
namespace vrlog::kafka {
namespace {

using namespace protocol;

// librdkafka sends no later one.
constexpr ApiVersion kMaxLibrdkafkaEndVersion = 1;

// sarama encodes each attempt with another order of its topics and partitions.
template <typename Request>
Checksum identify_sorted_request(const RequestFrame& frame, auto get_index) {
  Request request;
  CHECK(decode_request(frame, request));
  std::ranges::sort(request.topics, {}, [](const auto& topic) { return std::tie(topic.name); });
  for (auto& topic : request.topics) std::ranges::sort(topic.partitions, {}, get_index);
  Checksum checksum(frame.api_key);
  for (const Buffer& chunk :
       Encoder::encode_chunks(request, frame.version, is_flexible<Request>(frame.version)))
    checksum = compute_checksum(chunk, checksum);
  return checksum;
}

// What the retry of a request has in common with it.
Checksum identify_request(const RequestFrame& frame) {
  if (frame.api_key == AddPartitionsToTxnRequest::kApi.key)
    return identify_sorted_request<AddPartitionsToTxnRequest>(frame, std::identity{});
  if (frame.api_key == TxnOffsetCommitRequest::kApi.key)
    return identify_sorted_request<TxnOffsetCommitRequest>(frame, &TxnOffsetCommitPartition::index);
  return compute_checksum(Bytes(frame.bytes).subspan(frame.header_size), Checksum(frame.api_key));
}

bool knows_fenced_error(const RequestFrame& frame) {
  return frame.version >= (frame.api_key == InitProducerIdRequest::kApi.key ? 4 : 2);
}

// on_result receives the error for the client, and the coordinator's response.
void query_transaction(const CallPointer& call, auto query, auto on_result) {
  const auto partition = locate_transaction(*call, Right::kWrite, query.transactional_id);
  if (!partition) return on_result(partition.error(), TransactionResponse{});
  query_partition(
      *call, *partition, {}, std::move(query),
      [call, on_result = std::move(on_result)](const TransactionResponse& response) mutable {
        if (call->is_active()) on_result(record_producer_response(*call, response), response);
      });
}

// A producer whose handshake follows the start of the open transaction has not opened it.
bool is_new_instance(const Call& call, Duration transaction_age) {
  // sarama 1.37 has only these versions beside ApiVersions, whose response it does not await.
  const bool may_be_pipelined = call.frame.version == 2 || call.frame.version == 3;
  return (!may_be_pipelined || call.context.options.requires_authentication) &&
         call.get_connection().get_session().retry_proofs.is_proven_after(
             transaction_age, call.context.loop.get_monotonic_time());
}

void send_init_query(const CallPointer& call, InitQuery query) {
  // It would fence the producer that has retried it on another connection.
  if (!call->is_client_connected())
    return call->send_response<InitProducerIdRequest>({.error = kNotCoordinator});
  query_transaction(
      call, query, [call, query](KafkaError error, const TransactionResponse& response) mutable {
        if (response.fence_version != 0) {
          if (!is_new_instance(*call, response.producer.producer_id * 1us))
            return call->send_response<InitProducerIdRequest>({.error = error});
          query.sender.proven_version =
              call->get_connection().get_session().retry_proofs.take_version(
                  identify_request(call->frame));
          return send_init_query(call, std::move(query));
        }
        if (error != kNeedsProducerId) {
          return call->send_response<InitProducerIdRequest>(
              {.error = error,
               .producer_id = response.producer.producer_id,
               .producer_epoch = response.producer.epoch});
        }
        call->context.backend.allocate_producer_id(
            [call, query = std::move(query)](const Result<std::int64_t>& producer_id) mutable {
              if (!producer_id)
                return call->send_response<InitProducerIdRequest>(
                    {.error = kCoordinatorLoadInProgress});
              query.new_producer_id = *producer_id;
              send_init_query(call, std::move(query));
            });
      });
}

}  // namespace

std::string_view find_transaction_refusal(const ServerContext& context) {
  if (!context.options.allows_transactions) return "this node has enable_transactions = false";
  if (context.backend.get_format_version() < partition::kTransactionVersion)
    return "transactions need format version 8; run `vrlog upgrade finalize`";
  return {};
}

tl::expected<GroupId, KafkaError> locate_transaction(const Call& call, Right right,
                                                     std::string_view transactional_id) {
  if (!call.has_right(right, ResourceKind::kTransactionalId, transactional_id)) {
    ++call.context.statistics.denied_access_count;
    return tl::unexpected(kTransactionalIdAuthorizationFailed);
  }
  if (transactional_id.empty() || transactional_id.size() > kMaxTransactionalIdSize)
    return tl::unexpected(kInvalidRequest);
  const std::uint32_t partition_count = call.context.backend.get_coordinator_partition_count();
  // This node can be the last to learn of a finalize.
  if (partition_count == 0 ||
      call.context.backend.get_format_version() < partition::kTransactionVersion)
    return tl::unexpected(kCoordinatorNotAvailable);
  return get_coordinator_partition(transactional_id, partition_count);
}

ProducerQuery make_producer_query(const Call& call, const TransactionRequest& request) {
  Session& session = call.get_connection().get_session();
  RetryProofs& proofs = session.retry_proofs;
  return {request.transactional_id,
          {request.producer_id, request.producer_epoch},
          {.connection_nonce = session.nonce,
           .request_time = call.context.loop.get_monotonic_time().time_since_epoch() / 1ns,
           .proven_version =
               proofs.is_empty() ? 0 : proofs.take_version(identify_request(call.frame))}};
}

KafkaError record_producer_response(const Call& call, const TransactionResponse& response) {
  if (response.fence_version != 0) {
    call.get_connection().get_session().retry_proofs.record_refusal(
        identify_request(call.frame), response.fence_version,
        call.context.loop.get_monotonic_time());
  }
  const bool is_unknown = response.error == kProducerFenced && !knows_fenced_error(call.frame);
  return is_unknown ? kInvalidProducerEpoch : response.error;
}

void initialize_transactional_producer(const CallPointer& call,
                                       const InitProducerIdRequest& request) {
  KafkaError error = kNoError;
  if (request.transaction_timeout_ms <= 0 ||
      request.transaction_timeout_ms > partition::kMaxTransactionTimeoutMs)
    error = kInvalidTransactionTimeout;
  if (!find_transaction_refusal(call->context).empty()) error = kTransactionalIdAuthorizationFailed;
  if (request.transactional_id->empty() ||
      (request.producer_id < 0) != (request.producer_epoch < 0))
    error = kInvalidRequest;
  if (error != kNoError) return call->send_response<InitProducerIdRequest>({.error = error});
  send_init_query(call, {make_producer_query(*call, {*request.transactional_id, request.producer_id,
                                                     request.producer_epoch}),
                         request.transaction_timeout_ms});
}

void handle_request(const CallPointer& call, const AddPartitionsToTxnRequest& request) {
  AddParticipantsQuery query{make_producer_query(*call, request)};
  PartitionErrorsResponse response;
  bool has_error = false;
  for (const auto& topic : request.topics) {
    const TopicAccess access = call->access_topic(Right::kWrite, topic.name);
    response.topics.push_back({topic.name});
    for (const std::int32_t index : topic.partitions) {
      const KafkaError error = access.check_partition(index);
      response.topics.back().partitions.push_back({index, error});
      has_error = has_error || error != kNoError;
      query.participants.insert(access.get_group(index));
    }
  }
  if (has_error) query.participants.clear();
  auto send_result = [call, query, has_error, response = std::move(response)](
                         KafkaError error, const auto&...) mutable {
    for (auto& topic : response.topics) {
      for (PartitionError& partition : topic.partitions) {
        if (error != kNoError) partition.error = error;
        if (has_error && partition.error == kNoError) partition.error = kOperationNotAttempted;
      }
    }
    prove_participants(call, query, error, [call, response = std::move(response)] {
      call->send_response<AddPartitionsToTxnRequest>(response);
    });
  };
  query_transaction(call, std::move(query), std::move(send_result));
}

void handle_request(const CallPointer& call, const AddOffsetsToTxnRequest& request) {
  AddParticipantsQuery query{make_producer_query(*call, request)};
  const auto partition = locate_group(*call, Right::kRead, request.group_id);
  if (partition) query.participants = {*partition};
  query_transaction(call, query, [call, query, partition](KafkaError error, const auto&...) {
    if (error == kNoError && !partition) error = partition.error();
    prove_participants(call, query, error, [call, error] {
      call->send_response<AddOffsetsToTxnRequest>({.error = error});
    });
  });
}

void handle_request(const CallPointer& call, const EndTxnRequest& request) {
  ClientHints& hints = call->get_connection().get_hints();
  // librdkafka then connects again, and names its release.
  if (!request.is_commit && call->frame.version <= kMaxLibrdkafkaEndVersion &&
      hints.take_lost_traits())
    return call->send_response<EndTxnRequest>({.error = kNotCoordinator});
  // The next epoch excludes every late request, so no fence has to refuse the next transaction.
  // librdkafka's abort would block on a batch that such a refusal has crossed.
  const KafkaError result =
      !request.is_commit && hints.get_transaction_traits().renews_epoch_after_abort
          ? kUnknownProducerId
          : kNoError;
  query_transaction(
      call, EndQuery{make_producer_query(*call, request), request.is_commit},
      [call, result](KafkaError error, const TransactionResponse& /*response*/) {
        call->send_response<EndTxnRequest>({.error = error != kNoError ? error : result});
      });
}

}  // namespace vrlog::kafka
