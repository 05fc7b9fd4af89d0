#include "cli/mirror/record_identity.h"

#include "base/checksum.h"
#include "node/config/values.h"

namespace vrlog::cli {

RecordIdentity identify_record(const partition::Record& record) {
  return {record.offset.value, compute_checksum(partition::build_batch({&record, 1}))};
}

RecordIdentity identify_renumbered_record(partition::Record record) {
  if (!record.headers.empty() && record.headers.back().key == kSourceOffsetHeader) {
    if (const auto offset =
            node::parse_integer(record.headers.back().value.value_or(""), 0, INT64_MAX - 1)) {
      record.offset = Offset{static_cast<std::int64_t>(*offset)};
      record.headers.pop_back();
    }
  }
  return identify_record(record);
}

}  // namespace vrlog::cli
