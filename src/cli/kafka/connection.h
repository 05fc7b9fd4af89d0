#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/time.h"
#include "io/network.h"
#include "kafka/protocol/frame.h"
#include "kafka/security/scram.h"

namespace vrlog::cli {

namespace protocol = kafka::protocol;

struct KafkaCredentials {
  // Enables TLS.
  std::string ca_file;
  // Enables SASL.
  std::string user;
  std::string password;
  std::string mechanism = kafka::kScramSha256;
};

// Returns kUnavailable for an error that is retriable, and kFailedPrecondition for any other.
Result<> check_kafka_error(protocol::KafkaError error, std::string_view subject,
                           const std::optional<std::string>& broker_message = std::nullopt);

// A blocking connection to one broker. Discard it after an error; kUnavailable is retriable.
class KafkaConnection {
 public:
  static Result<KafkaConnection> open_connection(const io::Address& address,
                                                 const KafkaCredentials& credentials,
                                                 Duration timeout);

  template <typename Request>
  Result<typename Request::Response> send_request(const Request& request) {
    TRY(write_request(request));
    return read_response<Request>();
  }

  // read_response returns the responses in the order of the requests.
  template <typename Request>
  Result<> write_request(const Request& request) {
    return write_bytes(
        protocol::encode_request(request, kVersion<Request>, ++correlation_id_, "vrlog"));
  }

  template <typename Request>
  Result<typename Request::Response> read_response() {
    const Buffer frame = TRY(read_frame());
    return protocol::decode_response<Request>(frame, kVersion<Request>, ++response_count_);
  }

 private:
  // The versions are not negotiated, so nodes of older releases must accept them.
  template <typename Request>
  static constexpr protocol::ApiVersion kVersion = []() -> protocol::ApiVersion {
    if (Request::kApi.name == "ListOffsets") return 6;
    if (Request::kApi.name == "ListGroups") return 4;
    // Later versions of Fetch identify topics by ID instead of by name.
    return std::min<protocol::ApiVersion>(Request::kApi.max_version, 12);
  }();

  Result<> connect_socket(const std::string& ca_file);
  Result<> authenticate_user(const KafkaCredentials& credentials);
  Result<> write_bytes(Bytes request);
  Result<Buffer> read_frame();
  Result<> read_bytes(MutableBytes output);
  // Returns once the operation that just failed can be repeated.
  Result<> wait_for_socket();

  io::Address address_;
  Duration timeout_{};
  std::shared_ptr<BIO> socket_;
  std::int32_t correlation_id_ = 0;
  std::int32_t response_count_ = 0;
};

}  // namespace vrlog::cli
