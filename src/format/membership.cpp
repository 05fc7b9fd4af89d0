#include "format/membership.h"

#include "base/checksum.h"
#include "format/encoder.h"

namespace vrlog::format {

Incarnation derive_founding_incarnation(DiskId disk, GroupId group) {
  return Incarnation{compute_checksum(encode_value(std::pair(disk, group), kFormat1)).value};
}

}  // namespace vrlog::format
