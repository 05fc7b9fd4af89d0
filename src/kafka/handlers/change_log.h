#pragma once

#include "base/log.h"
#include "kafka/connection/call.h"
#include "kafka/connection/connection.h"

namespace vrlog::kafka {

// Logs who asked for the changes of one request. It can outlive the client's connection.
class ChangeLog {
 public:
  // Requires an active call.
  ChangeLog(const Call& call, std::string_view operation)
      : origin_(fmt::format("operation={} user={:?} client_id={:?} address={}", operation,
                            call.user_name, call.frame.client_id.substr(0, kMaxClientIdSize),
                            call.get_connection().get_remote_address())) {}

  // subject has key=value pairs, in which the client's text is quoted.
  void log_change(std::string_view subject, protocol::KafkaError error) const {
    log_info("event=kafka_change {} {} result={}", origin_, subject,
             error == protocol::kNoError ? "ok" : protocol::get_error_name(error));
  }

 private:
  static constexpr std::size_t kMaxClientIdSize = 256;

  std::string origin_;
};

}  // namespace vrlog::kafka
