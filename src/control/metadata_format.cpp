#include "control/metadata_format.h"

#include "format/encoder.h"

namespace vrlog::control {

void clear_newer_fields(MetadataDelta& /*snapshot*/, FormatVersion /*version*/) {}

std::string find_metadata_revert_blocker(const ClusterMetadata& metadata, FormatVersion version) {
  MetadataDelta snapshot = metadata.make_snapshot();
  clear_newer_fields(snapshot, version);
  BufferBuilder output;
  const Result<> encoded = format::append_value(output, snapshot, version);
  return encoded ? "" : "a newer field: " + encoded.error().message;
}

}  // namespace vrlog::control
