#pragma once

#include "control/metadata.h"
#include "format/encoder.h"

// What `upgrade revert` does with each metadata field that the older format version lacks. Set such
// a field only while ClusterView::can_use_feature allows it.
namespace vrlog::control {

// Resets the fields that version lacks and whose loss is harmless, and expands Right::kAll.
void clear_newer_fields(MetadataDelta& snapshot, FormatVersion version);

// Returns the size of value in the version in which it is largest. State keys are longer than the
// fields that replace them.
std::size_t get_max_encoded_size(const auto& value) {
  return std::max(format::get_encoded_size(value, format::kSupportedVersions.max),
                  format::get_encoded_size(value, get_first_version(Feature::kTopicState) - 1));
}

// Names the features in use that version cannot hold, and how to stop using each.
std::vector<std::string> list_metadata_revert_blockers(const ClusterMetadata& metadata,
                                                       FormatVersion version);
// Returns the first of those, or any other field that version cannot encode, or an empty string.
std::string find_metadata_revert_blocker(const ClusterMetadata& metadata, FormatVersion version);
// The same for the settings of one topic.
std::string find_topic_revert_blocker(const Topic& topic, FormatVersion version);

}  // namespace vrlog::control
