#include "vsr/messages.h"

namespace vrlog::vsr {

Result<GroupId> peek_group(const format::Frame& frame) {
  const FormatVersion version = frame.envelope.version;
  const std::size_t size = std::min<std::size_t>(frame.envelope.body_length,
                                                 format::get_encoded_size(GroupId{}, version));
  return format::decode_value<GroupId>(frame.bytes.slice(format::kEnvelopeSize, size), version);
}

}  // namespace vrlog::vsr
