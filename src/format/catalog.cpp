#include "format/catalog.h"

#include "base/checksum.h"

namespace vrlog::format {

void Catalog::add_schema(const std::string& name, const Schema& schema) {
  for (const auto& [other_name, other] : schemas_) {
    CHECK(name != other_name && (!schema.frame_type || schema.frame_type != other.frame_type),
          "schemas {} and {} have the same name or frame type", name, other_name);
  }
  schemas_.emplace(name, schema);
}

std::string Catalog::describe_version(FormatVersion version) const {
  std::string text;
  for (const auto& [name, schema] : schemas_) {
    if (!schema.exists_in(version)) continue;
    text += fmt::format("{} {:#06x} {}\n", name, schema.frame_type.value_or(FrameType{}),
                        schema.describe_layout(version));
  }
  return text;
}

Checksum Catalog::compute_fingerprint(FormatVersion version) const {
  return compute_checksum(to_bytes(describe_version(version)));
}

}  // namespace vrlog::format
