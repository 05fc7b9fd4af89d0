#pragma once

#include "kafka/coordinator/coordinator_state.h"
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
                                    const std::optional<OffsetMap>& offsets,
                                    const std::set<GroupId>& pending_partitions);

// Each part exceeds an encoded size of max_size by at most one offset.
std::vector<OffsetMap> split_offsets(const OffsetMap& offsets, std::size_t max_size);

// Returns whether committing offsets to copy would lose one of its values.
bool would_replace_offset(const OffsetMap& copy, const OffsetMap& offsets);
// Returns the stored ID for the copy that the deletion with version replaces.
std::string make_archived_copy_id(const std::string& group_id, CoordinatorVersion version);
// Returns the stored ID of the copy that group_id names by its generation, or else group_id.
std::string resolve_copy_id(const CoordinatorState& state, const std::string& group_id);

// From these lines an operator can restore offsets whose copy has expired.
void log_deleted_offsets(const std::string& group_id, const OffsetMap& offsets);

}  // namespace vrlog::kafka
