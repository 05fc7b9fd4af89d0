#pragma once

#include <boost/circular_buffer.hpp>

#include "kafka/connection/batch_fence_check.h"
#include "kafka/connection/batch_validator.h"
#include "kafka/connection/client_liveness.h"
#include "kafka/connection/session.h"
#include "kafka/protocol/frame.h"
#include "partition/requests.h"

namespace vrlog::kafka {

class Connection;

// Executes the Produce requests of one connection, whose commit waits overlap, and keeps all its
// responses in request order.
//
// A Produce response is encoded when its request is dispatched, and each partition's result is
// written into those bytes when it arrives. Bytes are sent up to the first response that still
// lacks a result.
class ResponsePipeline {
 public:
  ResponsePipeline(ServerContext& context, Session& session, Connection& connection)
      : context_(context), session_(session), connection_(connection) {}

  // Returns whether the next request, of at least BulkScheduler::kMinRequestSize, may be
  // dispatched. If not, Connection::update_state is called when it may.
  bool admit_bulk_request(std::size_t size);
  bool has_ticket() const { return next_ticket_ != nullptr; }
  bool is_waiting_for_admission() const { return next_ticket_ && !next_ticket_->is_admitted(); }
  // Fails, and stores nothing, if the request does not decode.
  Result<> dispatch_produce(const protocol::RequestFrame& frame) {
    return dispatch_request(frame, false);
  }
  // Sends part of any other response behind those of the earlier requests.
  void write_chunk(const Buffer& chunk);

  // The pipeline must not be destroyed while the router can still call back.
  bool has_pending_appends() const { return !appends_.empty(); }
  // Whether an idempotent producer may have to wait for a response before it sends another request.
  bool is_producer_window_full() const;
  // A request is waiting for its batches to be decompressed, or for its BatchFenceCheck, and no
  // other may be dispatched.
  bool is_validating() const { return validator_ != nullptr || fence_check_ != nullptr; }
  // Returns the frame of that request, which has had no effect.
  Buffer cancel_validation();
  // The same, or it is waiting for a probe of its client.
  bool is_holding_request() const { return is_validating() || liveness_.is_probing(); }
  // Whether a successor can answer that request. It would repeat the byte of a probe.
  bool can_export_request() const { return is_validating() && !is_first_byte_sent_; }
  void cancel_probe() { liveness_.cancel_probe(); }
  void set_contact_time(MonotonicTime time) { liveness_.set_contact_time(time); }
  bool is_full() const;
  // Whether there has been a Produce request, and the latest one had acks other than 0.
  bool expects_responses() const { return expects_responses_; }
  std::size_t get_unsent_size() const { return responses_.size() - sent_size_; }

 private:
  struct PendingAppend {
    BatchIdentity batch;
    // The encoded batch, while it is idempotent and incomplete.
    Buffer records;
    MonotonicTime dispatch_time;
    // Positions count all bytes that responses_ has ever held.
    std::uint64_t response_position = 0;
    // 0 if the request has no response (acks=0).
    std::uint64_t result_position = 0;
    std::uint32_t batch_size = 0;
    protocol::ApiVersion version = 0;
    // See partition::is_duplicate_lookup.
    bool is_lookup = false;
    // Its error needs no close. See UnsequencedAppends::redirect_client.
    bool is_redirected = false;
    bool is_complete = false;
    std::unique_ptr<BulkScheduler::Ticket> ticket;
  };

  struct AbsentPartition {
    std::uint64_t append_number = 0;
    std::string topic_name;
    std::int32_t index = 0;
  };

  Result<> dispatch_request(const protocol::RequestFrame& frame, bool is_client_checked);
  // Returns false if frame is dispatched after a probe.
  bool check_client(const protocol::RequestFrame& frame);
  // Returns true if validator_ has its results at once. Otherwise it dispatches frame later.
  bool start_validation(const protocol::RequestFrame& frame);
  // The same for fence_check_.
  bool start_fence_check(const protocol::RequestFrame& frame);
  void apply_fence_check(protocol::ApiVersion version, GroupId group,
                         protocol::ProducePartitionResponse& result);
  // Submits the batch, or sets result.error.
  void dispatch_batch(const protocol::RequestFrame& frame, const TopicAccess& access,
                      Buffer records, protocol::ProducePartitionResponse& result);
  protocol::KafkaError check_transactional_id(bool is_transactional);
  vsr::Request make_transactional_request(const BatchIdentity& batch, Buffer records);
  // Refuses a batch for a partition that this node does not know. The error calls it unknown only
  // if the control group confirms that.
  void confirm_absence(protocol::ApiVersion version, std::string topic_name,
                       protocol::ProducePartitionResponse& result);
  // Returns the number of the append.
  std::uint64_t add_append(PendingAppend append);
  void submit_batch(protocol::ApiVersion version, const TopicInfo& topic,
                    const BatchIdentity& batch, Buffer records, bool is_lookup);
  void encode_response(const protocol::RequestFrame& frame, std::size_t first_append_index);
  void handle_append_reply(std::uint64_t append_number, const vsr::Reply& reply);
  // Handles the refusal of a batch without idempotence that may have been overtaken.
  void refuse_overtaken_batch(std::uint64_t append_number);
  void search_for_original(std::uint64_t append_number);
  void complete_append(std::uint64_t append_number, protocol::KafkaError error,
                       const partition::AppendReply& result);
  // Applies the ordering rules to the result of batch, and returns the error to send.
  protocol::KafkaError record_result(const BatchIdentity& batch, protocol::KafkaError error,
                                     bool has_response);
  void close_after_refusal(protocol::KafkaError error);
  void send_complete_responses();
  void write_responses(Bytes bytes);
  void release_withheld_responses();

  ServerContext& context_;
  Session& session_;
  Connection& connection_;
  ClientLiveness liveness_{context_, connection_};
  std::unique_ptr<BatchValidator> validator_;
  std::unique_ptr<BatchFenceCheck> fence_check_;
  // The first batch of its request takes it.
  std::unique_ptr<BulkScheduler::Ticket> next_ticket_;
  MonotonicTime light_since_ = MonotonicTime::min();
  boost::circular_buffer<PendingAppend> appends_;
  // Those of this iteration of the event loop.
  std::vector<AbsentPartition> absent_partitions_;
  // The number of appends that have left appends_.
  std::uint64_t first_append_number_ = 0;
  std::size_t pending_batch_size_ = 0;
  BufferBuilder responses_;
  // The position of the first byte of responses_.
  std::uint64_t base_position_ = 0;
  std::size_t sent_size_ = 0;
  // Exceeds the start of the last response that has a stored batch.
  std::uint64_t required_position_ = 0;
  // The close answers the last request, unless a batch is stored or another request follows.
  bool is_withholding_ = false;
  bool expects_responses_ = false;
  // A probe has sent the first byte of the next response.
  bool is_first_byte_sent_ = false;
};

}  // namespace vrlog::kafka
