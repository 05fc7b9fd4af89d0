#pragma once

#include <string_view>

#include "bench/load/options.h"
#include "bench/load/recorder.h"

namespace vrlog::bench {

struct NatsMessage {
  std::string_view subject;
  std::string_view reply_subject;
  std::string_view payload;
};

// A NATS client connection that is subscribed to every subject below its own inbox. Its loss is
// fatal to the run.
class NatsConnection final : private io::StreamHandler {
 public:
  using MessageCallback = Function<void(const NatsMessage&)>;

  NatsConnection(Recorder& recorder, const io::Address& address, MessageCallback on_message);

  // Whether the server has processed the subscription.
  bool is_ready() const { return is_ready_; }
  // It ends with a dot.
  const std::string& get_inbox() const { return inbox_; }
  void subscribe_to(std::string_view subject);
  // The reply goes to the inbox followed by reply_suffix.
  void publish_message(std::string_view subject, std::string_view reply_suffix, Bytes payload);

 private:
  std::size_t handle_input(Bytes input) override;
  void handle_close(const Error& reason) override;
  // Returns the size of the operation at the start of text, or 0 if it is incomplete.
  std::size_t handle_operation(std::string_view text);

  Recorder& recorder_;
  MessageCallback on_message_;
  std::string inbox_;
  std::unique_ptr<io::Stream> stream_;
  int subscription_count_ = 1;
  bool is_ready_ = false;
};

// Removes the text up to the next separator, and the separator, and returns that text.
std::string_view take_token(std::string_view& text, char separator);
// Returns the number that text starts with, or 0.
std::int64_t parse_number(std::string_view text);

}  // namespace vrlog::bench
