#pragma once

#include <openssl/types.h>
#include <poll.h>

#include <map>
#include <memory>

#include "base/time.h"
#include "cli/kafka/tls_settings.h"
#include "io/network.h"
#include "kafka/protocol/frame.h"
#include "kafka/protocol/metadata.h"
#include "kafka/security/scram.h"

namespace vrlog::cli {

namespace protocol = kafka::protocol;

inline constexpr const char* kDefaultClientId = "vrlog";

struct KafkaCredentials {
  std::optional<TlsSettings> tls;
  // Enables SASL.
  std::string user;
  std::string password;
  std::string mechanism = kafka::kScramSha256;
  std::string client_id = kDefaultClientId;
};

// Returns kUnavailable for an error that is retriable, and kFailedPrecondition for any other.
Result<> check_kafka_error(protocol::KafkaError error, std::string_view subject,
                           const std::optional<std::string>& broker_message = std::nullopt);

// A blocking connection to one broker. Discard it after an error; kUnavailable is retriable, and
// kUnsupportedVersion means that the broker lacks the request.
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
    const protocol::ApiVersion version = TRY(select_version(Request::kApi));
    return write_bytes(protocol::encode_request(request, version, ++correlation_id_, client_id_));
  }

  template <typename Request>
  Result<typename Request::Response> read_response() {
    const Buffer frame = TRY(read_frame());
    return protocol::decode_response<Request>(frame, TRY(select_version(Request::kApi)),
                                              ++response_count_);
  }

  // Forwards bytes between the broker and the blocking local_socket, until one of them closes.
  void relay_bytes(int local_socket);

 private:
  // Returns the highest version that both sides support.
  Result<protocol::ApiVersion> select_version(const protocol::Api& api) const;
  Result<> connect_socket(const std::optional<TlsSettings>& tls);
  Result<> fetch_api_versions();
  Result<> authenticate_user(const KafkaCredentials& credentials);
  Result<> write_bytes(Bytes request);
  Result<Buffer> read_frame();
  Result<> read_bytes(MutableBytes output);
  // For the operation that just failed.
  pollfd make_poll_request() const;
  // Returns once the operation that just failed can be repeated.
  Result<> wait_for_socket();

  io::Address address_;
  Duration timeout_{};
  std::string client_id_;
  // What the broker serves, by API key. Every broker serves version 0 of ApiVersions.
  std::map<std::int16_t, protocol::SupportedApi> apis_{{protocol::kApiVersionsKey, {}}};
  std::shared_ptr<BIO> socket_;
  std::int32_t correlation_id_ = 0;
  std::int32_t response_count_ = 0;
};

}  // namespace vrlog::cli
