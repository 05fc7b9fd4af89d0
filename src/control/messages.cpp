#include "control/messages.h"

namespace vrlog::control {

std::string describe_duplicate_node(NodeId node, const io::Address& address) {
  return fmt::format(
      "node_id={} is in use by the running process at {}; stop that process or choose another "
      "node_id",
      node, address);
}

Buffer encode_message(const Message& message, FormatVersion version) {
  return std::visit([&](const auto& value) { return format::encode_frame(value, version); },
                    message);
}

Result<Message> decode_message(const format::Frame& frame) {
  Message message;
  TRY(format::dispatch_frame<Message>(frame, [&](auto value) { message = std::move(value); }));
  return message;
}

}  // namespace vrlog::control
