#pragma once

#include "kafka/protocol/decoder.h"

namespace vrlog::kafka::protocol {

struct AssignedTopic {
  std::string name;
  std::vector<std::int32_t> partitions;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("partitions", self.partitions);
  }
};

// Returns nothing unless assignment is a ConsumerProtocolAssignment.
inline std::vector<AssignedTopic> decode_assignment(std::string_view protocol_type,
                                                    const Buffer& assignment) {
  if (protocol_type != "consumer" || assignment.size() < sizeof(std::int16_t)) return {};
  // Every version starts with its number and this array.
  Decoder decoder(assignment, sizeof(std::int16_t), 0, /*is_flexible=*/false);
  auto topics = decoder.read_as<std::vector<AssignedTopic>>();
  if (!decoder.get_result()) topics.clear();
  return topics;
}

}  // namespace vrlog::kafka::protocol
