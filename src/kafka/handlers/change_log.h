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

// Logs a change that the user had no right to make. Does nothing for any other error.
inline void log_denied_change(const Call& call, std::string_view operation, std::string_view name,
                              protocol::KafkaError error) {
  constexpr std::size_t kMaxNameSize = 256;
  if (error == protocol::kClusterAuthorizationFailed && call.context.admit_refusal_line())
    return ChangeLog(call, operation).log_change("resource=cluster", error);
  const bool is_group = error == protocol::kGroupAuthorizationFailed;
  if (!is_group && error != protocol::kTopicAuthorizationFailed) return;
  if (!call.context.admit_refusal_line()) return;
  ChangeLog(call, operation)
      .log_change(
          fmt::format("{}={:?}", is_group ? "group" : "topic", name.substr(0, kMaxNameSize)),
          error);
}

}  // namespace vrlog::kafka
