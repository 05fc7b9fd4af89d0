#pragma once

#include <vector>

#include "format/encoder.h"
#include "kafka/coordinator/version.h"
#include "vsr/request.h"

namespace vrlog::kafka {

// A query that has not been answered.
struct Requester {
  vsr::ReplyCallback on_reply;
  FormatVersion version;
  FencingToken token;

  explicit operator bool() const { return static_cast<bool>(on_reply); }

  void send_response(const auto& response) {
    std::exchange(on_reply, nullptr)({.body = format::encode_value(response, version)});
  }

  void send_failure(vsr::Outcome outcome) {
    if (on_reply) std::exchange(on_reply, nullptr)({.outcome = outcome});
  }
};

// Responses that must not be sent before the changes that precede them are committed.
class ReplyQueue {
 public:
  // make_response() runs when the response is sent, so it can read the applied state.
  void add_read(Requester requester, auto make_response) {
    senders_.emplace_back([requester = std::move(requester),
                           make_response = std::move(make_response)](vsr::Outcome outcome) mutable {
      outcome == vsr::Outcome::kCompleted ? requester.send_response(make_response())
                                          : requester.send_failure(outcome);
    });
  }

  void add_callback(Function<void(vsr::Outcome)> on_outcome) {
    senders_.push_back(std::move(on_outcome));
  }

  // Takes over requester, unless it is empty.
  template <typename Response>
  void add_response(Requester& requester, Response response) {
    if (!requester) return;
    add_read(std::exchange(requester, {}),
             [response = std::move(response)]() -> const Response& { return response; });
  }

  bool is_empty() const { return senders_.empty(); }

  void send_replies(vsr::Outcome outcome) {
    for (auto& sender : std::exchange(senders_, {})) sender(outcome);
  }

 private:
  std::vector<Function<void(vsr::Outcome)>> senders_;
};

}  // namespace vrlog::kafka
