#pragma once

#include <future>
#include <list>
#include <mutex>

#include "cli/kafka/connection.h"
#include "cli/mirror/options.h"

namespace vrlog::cli {

// Not a property of librdkafka. It makes a SourceClient use a LoginRelay.
inline constexpr const char* kLoginRelayProperty = "vrlog.login.relay";

// librdkafka before 2.6.1 repeats its nonce in SCRAM, which Kafka 4 refuses. Returns whether the
// loaded release does, and properties select SCRAM.
bool has_faulty_scram(const Properties& properties);
// Returns whether vrlog's own client can log in to a bootstrap broker of properties.
bool can_relay_login(const Properties& properties);

// Connects and logs in for a librdkafka handle that has neither TLS nor SASL, and then forwards its
// bytes. It must outlive that handle. Any thread may use it.
class LoginRelay {
 public:
  explicit LoginRelay(KafkaCredentials credentials) : credentials_(std::move(credentials)) {}

  // librdkafka's connect_cb: replaces socket with a connection to broker, and returns an errno.
  int connect_socket(int socket, std::string_view broker);

 private:
  const KafkaCredentials credentials_;
  std::mutex mutex_;
  // Each ends when either side has closed its connection.
  std::list<std::future<void>> relays_;
};

}  // namespace vrlog::cli
