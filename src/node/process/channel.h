#pragma once

#include <vector>

#include "base/time.h"
#include "io/linux/descriptor.h"
#include "node/process/messages.h"

namespace vrlog::node {

inline MonotonicTime get_current_time() { return std::chrono::steady_clock::now(); }

// Whether a node that fails with error exits with status 78.
inline bool is_refusal(const Error& error) {
  return error.code == ErrorCode::kRefused || error.code == ErrorCode::kUnsupportedVersion;
}

// Returns the first of descriptors that is readable or closed, or -1 after timeout.
int wait_until_readable(std::initializer_list<int> descriptors, Duration timeout);

// Blocking exchange of messages and descriptors over a Unix stream socket. kUnavailable means that
// the other process has closed it.
class Channel {
 public:
  explicit Channel(io::Descriptor socket);

  // Must precede all messages. Returns what the other side declared.
  Result<ChannelHello> negotiate_version();
  // The same between a predecessor and its successor, which must be within the support window.
  Result<ChannelHello> negotiate_takeover();

  template <typename Message>
  Result<> send_message(const Message& message, std::span<const int> descriptors = {}) {
    return send_frame(format::encode_frame(message, version_), descriptors);
  }
  // The other side's receive_message returns error. Best effort.
  void send_failure(const Error& error);

  // Fails after 30 s of silence; use wait_until_readable first to wait longer.
  template <typename Message>
  Result<Message> receive_message() {
    return format::decode_frame<Message>(TRY(receive_frame()));
  }
  // Returns the descriptors of the last message, which must have carried expected_count.
  Result<std::vector<io::Descriptor>> take_descriptors(std::size_t expected_count);

  int get_descriptor() const { return socket_.get(); }

 private:
  Result<> send_frame(Bytes frame, std::span<const int> descriptors);
  Result<format::Frame> receive_frame();
  Result<> receive_bytes(BufferBuilder& output, std::size_t size);

  io::Descriptor socket_;
  FormatVersion version_ = format::kFormat1;
  std::vector<io::Descriptor> descriptors_;
};

}  // namespace vrlog::node
