#include "bench/drivers/kafka/broker_connection.h"

#include "kafka/protocol/sasl.h"

namespace vrlog::bench {
namespace {

constexpr Duration kStallPeriod = 200ms;

protocol::SaslAuthenticateRequest make_sasl_request(const std::string& token) {
  return {Buffer::copy_from(to_bytes(token))};
}

}  // namespace

BrokerConnection::BrokerConnection(Recorder& recorder, const ClientOptions& options)
    : recorder_(recorder),
      options_(options),
      stall_timer_(recorder.get_loop().create_timer([this] { handle_stall_timer(); })) {}

void BrokerConnection::open_connection(const io::Address& address) {
  if (phase_ != Phase::kClosed) return;
  address_ = address;
  stream_ = recorder_.get_loop().get_network().connect_to(address, io::StreamKind::kClient, *this);
  phase_ = Phase::kApiVersions;
  versions_ = {};
  send_request(protocol::ApiVersionsRequest{});
}

void BrokerConnection::fail_connection(ClientError error, const std::string& message) {
  recorder_.get_sink().submit_error(fmt::format("broker={}: {}", address_, message), false);
  stream_.reset();
  phase_ = Phase::kClosed;
  response_count_ = request_count_;
  handle_failure(error);
}

void BrokerConnection::handle_close(const Error& reason) {
  fail_connection(kConnectionLost, reason.message);
}

std::size_t BrokerConnection::handle_input(Bytes input) {
  silent_period_count_ = 0;
  for (std::size_t position = 0;;) {
    const std::optional<std::size_t> size = protocol::peek_frame_size(input.subspan(position));
    if (!size || *size > input.size() - position) return position;
    // The Buffer has no owner, so nothing is copied or counted.
    const Buffer frame({std::shared_ptr<void>(), &input[position]}, *size);
    position += *size;
    const Result<> result = dispatch_response(frame);
    if (result) continue;
    const std::string& message = result.error().message;
    recorder_.get_sink().submit_error(fmt::format("broker={}: {}", address_, message), true);
    fail_connection(kConnectionLost, message);
    return 0;
  }
}

Result<> BrokerConnection::dispatch_response(const Buffer& frame) {
  if (get_in_flight_count() == 0) {
    return make_error(ErrorCode::kCorruption, "a response arrived without a request");
  }
  ++response_count_;
  if (is_ready()) return handle_response(frame);
  if (phase_ == Phase::kApiVersions) return read_api_versions(frame);
  if (phase_ == Phase::kSaslHandshake) return start_sasl_exchange(frame);
  return continue_sasl_exchange(frame);
}

Result<> BrokerConnection::read_api_versions(const Buffer& frame) {
  TRY(decode_response<protocol::ApiVersionsRequest>(frame, versions_));
  if (options_.sasl_username.empty()) {
    finish_handshake();
  } else {
    phase_ = Phase::kSaslHandshake;
    send_request(protocol::SaslHandshakeRequest{options_.sasl_mechanism});
  }
  return {};
}

Result<> BrokerConnection::start_sasl_exchange(const Buffer& frame) {
  protocol::SaslHandshakeResponse response;
  TRY(decode_response<protocol::SaslHandshakeRequest>(frame, response));
  if (response.error != protocol::kNoError) {
    return make_error(ErrorCode::kPermissionDenied, "SASL mechanism={} failed with {}",
                      options_.sasl_mechanism, protocol::get_error_name(response.error));
  }
  io::EventLoop& loop = recorder_.get_loop();
  // One thread runs hundreds of producers, and PBKDF2 for each that reconnects would stall them
  // all.
  thread_local const auto key_cache = std::make_shared<kafka::ScramKeyCache>();
  sasl_client_ = std::make_unique<kafka::SaslClient>(
      options_.sasl_mechanism, options_.sasl_username, options_.sasl_password,
      fmt::format("{:016x}{:016x}", loop.generate_random(), loop.generate_random()), key_cache);
  phase_ = Phase::kSaslExchange;
  send_request(make_sasl_request(sasl_client_->make_first_token()));
  return {};
}

Result<> BrokerConnection::continue_sasl_exchange(const Buffer& frame) {
  protocol::SaslAuthenticateResponse response;
  TRY(decode_response<protocol::SaslAuthenticateRequest>(frame, response));
  if (response.error != protocol::kNoError) {
    return make_error(ErrorCode::kPermissionDenied, "authentication of user={:?} failed: {:?}",
                      options_.sasl_username, response.error_message.value_or(""));
  }
  const auto token = TRY(sasl_client_->make_next_token(to_string_view(response.token)));
  if (token) {
    send_request(make_sasl_request(*token));
  } else {
    finish_handshake();
  }
  return {};
}

void BrokerConnection::finish_handshake() {
  sasl_client_.reset();
  phase_ = Phase::kReady;
  handle_ready();
}

protocol::ApiVersion BrokerConnection::get_version(const protocol::Api& api) const {
  const auto entry = std::ranges::find(versions_.apis, api.key, &protocol::SupportedApi::api_key);
  return entry == versions_.apis.end() ? api.min_version
                                       : std::min(entry->max_version, api.max_version);
}

void BrokerConnection::start_stall_timer() {
  silent_period_count_ = 0;
  if (!std::exchange(is_stall_timer_running_, true)) stall_timer_->start_timer(kStallPeriod);
}

void BrokerConnection::handle_stall_timer() {
  is_stall_timer_running_ = get_in_flight_count() > 0;
  if (!is_stall_timer_running_) return;
  stall_timer_->start_timer(kStallPeriod);
  const Duration silence = kStallPeriod * silent_period_count_++;
  if (silence >= options_.request_timeout) {
    fail_connection(kRequestTimeout, fmt::format("no response for {} ms", silence / 1ms));
  } else if (silence > 0s && silence >= options_.former_leader_timeout) {
    handle_stall();
  }
}

}  // namespace vrlog::bench
