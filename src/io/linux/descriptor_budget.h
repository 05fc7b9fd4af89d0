#pragma once

#include <cstdint>

#include "io/linux/descriptor.h"

// Accepted connections may not use the last descriptors: Kafka clients leave some for operators,
// both for peers, and all for files.
namespace vrlog::io {

enum class ConnectionClass : std::uint8_t { kKafka, kAdmin, kPeer };

// The number of descriptors that no accepted connection uses.
std::int64_t get_file_descriptor_reserve();

// The kernel assigns the lowest free number, so that of a new descriptor counts those in use.
bool is_within_budget(int new_descriptor, ConnectionClass connection_class);

// Records NodeProblem::kDescriptors, and returns its description.
std::string record_descriptor_shortage();

// Records NodeProblem::kDescriptors if the next Kafka connection would be refused.
void check_descriptor_budget();

}  // namespace vrlog::io
