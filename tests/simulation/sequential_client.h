#pragma once

#include <list>

#include "kafka_client.h"

namespace vrlog::simulation {

// A client with one request in flight, on a connection to a random broker. The network can deliver
// a request long after this client has abandoned its connection.
class SequentialClient {
 public:
  SequentialClient(ClientContext context, double delay_probability);

  const std::string& get_last_failure() const { return last_failure_; }

 protected:
  // Repeats request until on_response gets a response whose get_error is not retriable. If
  // on_unanswered is set, it may run instead after an attempt without a response.
  template <typename Request>
  void call_broker(const Request& request, auto get_error, auto on_response,
                   std::function<void()> on_unanswered = nullptr) {
    // Later versions of Fetch need the topic's ID.
    static constexpr protocol::ApiVersion kVersion =
        std::min<protocol::ApiVersion>(Request::kApi.max_version, 12);
    on_unanswered_ = std::move(on_unanswered);
    encode_request_ = [request](std::int32_t correlation_id) {
      return protocol::encode_request(request, kVersion, correlation_id, "simulator");
    };
    handle_frame_ = [=, this](const Buffer& frame) {
      const auto response = protocol::decode_response<Request>(frame, kVersion, correlation_id_);
      CHECK(response, "{}", response.error().message);
      const protocol::KafkaError error = get_error(*response);
      if (protocol::is_retriable(error)) return retry_request(Request::kApi.name, error);
      backoff_ = {};
      on_response(error, *response);
    };
    send_request();
  }

  void run_after(Duration delay, Task task);

  ClientContext context_;

 private:
  struct Connection final : io::StreamHandler {
    std::size_t handle_input(Bytes input) override;
    void handle_close(const Error& reason) override;

    // Null once the connection is abandoned.
    SequentialClient* client = nullptr;
    std::unique_ptr<io::Stream> stream;
    std::unique_ptr<io::Timer> delivery_timer;
  };

  void send_request();
  void retry_request(std::string_view api_name, protocol::KafkaError error);
  void abandon_connection(std::string reason);
  void schedule_attempt(Task attempt);

  const double delay_probability_;
  // The last one is in use unless it is abandoned.
  std::list<Connection> connections_;
  std::int32_t correlation_id_ = 0;
  bool is_in_flight_ = false;
  Duration backoff_{};
  std::function<Buffer(std::int32_t)> encode_request_;
  std::function<void(const Buffer&)> handle_frame_;
  std::function<void()> on_unanswered_;
  std::string last_failure_;
  Task timer_task_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::simulation
