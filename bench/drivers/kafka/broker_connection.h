#pragma once

#include <memory>

#include "bench/load/options.h"
#include "bench/load/recorder.h"
#include "kafka/protocol/frame.h"
#include "kafka/protocol/metadata.h"
#include "kafka/security/sasl_client.h"

namespace vrlog::bench {

namespace protocol = kafka::protocol;

// A Kafka connection that negotiates versions, authenticates, and can be opened again.
class BrokerConnection : private io::StreamHandler {
 public:
  BrokerConnection(Recorder& recorder, const ClientOptions& options);

  // Does nothing if the connection is open.
  void open_connection(const io::Address& address);
  bool is_ready() const { return phase_ == Phase::kReady; }
  std::uint32_t get_in_flight_count() const { return request_count_ - response_count_; }

 protected:
  virtual void handle_ready() = 0;
  // frame is valid only during the call. An error is fatal to the run.
  virtual Result<> handle_response(const Buffer& frame) = 0;
  // Called repeatedly while requests are in flight and no input arrives.
  virtual void handle_stall() {}
  // The connection has closed, and the requests in flight will get no response.
  virtual void handle_failure(ClientError error) = 0;

  void fail_connection(ClientError error, const std::string& message);

  template <typename Request>
  void send_request(const Request& request) {
    if (get_in_flight_count() == 0) start_stall_timer();
    output_.truncate(0);
    protocol::append_request(output_, request, get_version(Request::kApi), ++request_count_,
                             "vrlog-bench");
    stream_->write_bytes(output_);
  }

  template <typename Request>
  Result<> decode_response(const Buffer& frame, typename Request::Response& response) const {
    return protocol::decode_response<Request>(frame, get_version(Request::kApi), response_count_,
                                              response);
  }

  Recorder& recorder_;

 private:
  enum class Phase : std::uint8_t { kClosed, kApiVersions, kSaslHandshake, kSaslExchange, kReady };

  std::size_t handle_input(Bytes input) override;
  void handle_close(const Error& reason) override;
  Result<> dispatch_response(const Buffer& frame);
  Result<> read_api_versions(const Buffer& frame);
  Result<> start_sasl_exchange(const Buffer& frame);
  Result<> continue_sasl_exchange(const Buffer& frame);
  void finish_handshake();
  protocol::ApiVersion get_version(const protocol::Api& api) const;
  void start_stall_timer();
  void handle_stall_timer();

  const ClientOptions& options_;
  io::Address address_;
  std::unique_ptr<io::Stream> stream_;
  Phase phase_ = Phase::kClosed;
  protocol::ApiVersionsResponse versions_;
  std::unique_ptr<kafka::SaslClient> sasl_client_;
  BufferBuilder output_;
  std::uint32_t request_count_ = 0;
  std::uint32_t response_count_ = 0;
  std::unique_ptr<io::Timer> stall_timer_;
  bool is_stall_timer_running_ = false;
  // Timer expiries since the last input, or since the first request after an idle period.
  int silent_period_count_ = 0;
};

}  // namespace vrlog::bench
