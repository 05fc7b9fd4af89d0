#pragma once

#include <deque>

#include "environment/random.h"
#include "history.h"
#include "io/event_loop.h"
#include "kafka/protocol/frame.h"

namespace vrlog::simulation {

namespace protocol = kafka::protocol;

struct ClientContext {
  io::EventLoop& loop;
  environment::Random& random;
  std::vector<io::Address> brokers;
  History& history;
};

// A client of one partition with one connection. After any failure it asks a random broker for the
// leader and connects again.
class KafkaClient : private io::StreamHandler {
 public:
  explicit KafkaClient(ClientContext context);

  // The reason for the last reconnection.
  const std::string& get_last_failure() const { return last_failure_; }

 protected:
  // The connection is new, and has no request in flight.
  virtual void handle_connected() = 0;
  // Asks which broker to use, and passes the answer to use_broker. By default it is the leader.
  virtual void request_broker();
  void use_broker(const std::optional<io::Address>& address);

  bool is_connected() const { return is_connected_; }
  std::int32_t get_partition() const;
  // Returns true for kNoError. Reconnects after a retriable error, and aborts after any other.
  bool accept_result(std::string_view api_name, protocol::KafkaError error);

  // on_response is dropped if the connection fails.
  template <typename Request>
  void send_request(const Request& request, auto on_response) {
    // Later versions of Fetch need the topic's ID.
    static constexpr protocol::ApiVersion kVersion =
        std::min<protocol::ApiVersion>(Request::kApi.max_version, 12);
    stream_->write_bytes(
        protocol::encode_request(request, kVersion, ++correlation_id_, "simulator"));
    if (handlers_.empty()) timer_->start_timer(timeout_);
    handlers_.emplace_back([id = correlation_id_, on_response](const Buffer& frame) {
      const auto response = protocol::decode_response<Request>(frame, kVersion, id);
      CHECK(response, "{}", response.error().message);
      on_response(*response);
    });
  }

  ClientContext context_;

 private:
  void connect_to(const io::Address& address);
  void close_connection(std::string reason);
  std::size_t handle_input(Bytes input) override;
  void handle_close(const Error& reason) override { close_connection(reason.message); }

  Duration timeout_;
  Duration backoff_{};
  std::unique_ptr<io::Stream> stream_;
  std::string host_;
  bool is_connected_ = false;
  std::int32_t correlation_id_ = 0;
  // Counts the connections that have ended.
  std::uint64_t generation_ = 0;
  std::deque<Function<void(const Buffer&)>> handlers_;
  std::string last_failure_;
  // The response timeout, or the delay before the next connection.
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::simulation
