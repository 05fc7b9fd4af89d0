#pragma once

#include "kafka/coordinator/deleted_offsets.h"
#include "kafka/coordinator/queries.h"

namespace vrlog::kafka {

struct OffsetDeletion {
  DeleteOffsetsResponse response;
  // The stored offsets that the query deletes.
  OffsetMap offsets;
};

// record has the group's current members. offsets has no value if the group does not exist.
OffsetDeletion plan_offset_deletion(const DeleteOffsetsQuery& query, const GroupRecord& record,
                                    const std::optional<OffsetMap>& offsets);

// Each part exceeds an encoded size of max_size by at most one offset.
std::vector<OffsetMap> split_offsets(const OffsetMap& offsets, std::size_t max_size);

// From these lines an operator can restore offsets whose copy has expired.
void log_deleted_offsets(const std::string& group_id, const OffsetMap& offsets);

}  // namespace vrlog::kafka
