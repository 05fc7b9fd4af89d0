#pragma once

#include "kafka/connection/server_context.h"
#include "kafka/protocol/fetch.h"
#include "kafka/protocol/frame.h"

namespace vrlog::kafka {

class Connection;

// One request other than Produce, from its dispatch to its response. Handlers share it with their
// callbacks. It becomes inactive when it is answered, or its connection is closed or exported;
// responses and timers then do nothing.
class Call {
 public:
  Call(ServerContext& server_context, Connection& connection, protocol::RequestFrame request_frame);

  bool is_active() const { return connection_ != nullptr; }
  // Requires is_active().
  Connection& get_connection() const { return *connection_; }
  void deactivate_call();
  // Whether the client can still be waiting for the response. It costs a system call.
  bool is_client_connected() const;

  bool has_right(Right right, ResourceKind kind, std::string_view resource_name) const {
    return context.has_right(user_name, right, kind, resource_name);
  }
  // Counts a denial.
  bool check_cluster_right(Right right) const;
  // Whether right permits changes, and a revocation of it may not have reached this node.
  bool is_right_unconfirmed(Right right) const {
    return has_stale_metadata && context.has_access_control() &&
           (right == Right::kAdminister || right == Right::kCreate);
  }
  TopicAccess access_topic(Right right, const auto& name_or_uuid) const {
    if (is_right_unconfirmed(right)) return {.error = get_stale_error()};
    return context.access_topic(user_name, right, name_or_uuid,
                                {.backend = has_synced_metadata ? nullptr : &context.backend,
                                 .is_stale = has_stale_metadata,
                                 .stale_error = get_stale_error()});
  }

  // Counts size bytes against the shard's output budget while this Call is active.
  void set_output_reservation(std::size_t size) {
    context.statistics.output_size += size - std::exchange(reserved_output_size_, size);
  }

  // Runs task after delay, in place of any earlier task. task may own this Call.
  void start_timer(Duration delay, Task task);

  template <typename Request>
  std::vector<Buffer> encode_body(const typename Request::Response& response) const {
    return protocol::Encoder::encode_chunks(response, frame.version,
                                            protocol::is_flexible<Request>(frame.version));
  }

  template <typename Request>
  void send_body(const std::vector<Buffer>& body) {
    BufferBuilder header;
    protocol::append_response_header<Request>(header, frame.version, frame.correlation_id);
    send_frame(header, body);
  }

  template <typename Request>
  void send_response(const typename Request::Response& response) {
    const std::vector<Buffer> body = encode_body<Request>(response);
    if constexpr (std::same_as<Request, protocol::FetchRequest>) record_fetched_bytes(body);
    if constexpr (requires { response.throttle_time_ms; }) {
      if (const std::int32_t throttle_time_ms = get_throttle_time_ms(); throttle_time_ms > 0) {
        auto throttled_response = response;
        throttled_response.throttle_time_ms = throttle_time_ms;
        return send_body<Request>(encode_body<Request>(throttled_response));
      }
    }
    send_body<Request>(body);
  }

  // Returns 0 unless a quota has paused the connection.
  std::int32_t get_throttle_time_ms() const;

  // Sends a size prefix, header and body.
  void send_frame(Bytes header, const std::vector<Buffer>& body);

  ServerContext& context;
  const protocol::RequestFrame frame;
  const std::string user_name;
  // Set by a handler that can wait long: a takeover then lets the successor start the request anew.
  bool is_repeatable = false;
  // Set by wait_for_current_metadata: a topic that this node does not know may exist.
  bool has_stale_metadata = false;
  // Set by wait_for_current_metadata if it succeeds.
  bool has_synced_metadata = false;
  // Since when a takeover has been waiting for the response.
  std::optional<MonotonicTime> export_start_time;

 private:
  protocol::KafkaError get_stale_error() const;
  void record_fetched_bytes(const std::vector<Buffer>& body);

  Connection* connection_;
  std::unique_ptr<io::Timer> timer_;
  Task timer_task_;
  std::size_t reserved_output_size_ = 0;
};

using CallPointer = std::shared_ptr<Call>;

// A response that several asynchronous results fill in. It is sent once finish_part has been called
// for each start_part, and once more by its creator.
template <typename Request>
class PartialResponse {
 public:
  explicit PartialResponse(CallPointer call) : call_(std::move(call)) {}

  void start_part() { ++part_count_; }
  void finish_part() {
    if (--part_count_ == 0) call_->send_response<Request>(message);
  }

  typename Request::Response message;

 private:
  CallPointer call_;
  std::size_t part_count_ = 1;
};

}  // namespace vrlog::kafka
