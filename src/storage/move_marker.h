#pragma once

#include "storage/data_directory.h"

// The source of a move between data directories gets a marker before the target may become the same
// member, so at most one of them can run. It is an empty file, whose name has the incarnation of
// the target's placeholder record. The functions with a disk block.
namespace vrlog::storage {

Result<> write_move_marker(io::Disk& disk, const std::string& replica_path,
                           const MoveMarker& marker);
// A missing marker is no error.
Result<> remove_move_marker(io::Disk& disk, const std::string& replica_path,
                            const MoveMarker& marker);
std::optional<MoveMarker> parse_move_marker(std::string_view file_name);

// Clears RecoveredReplica::is_moved where another directory still has the placeholder, which proves
// that the target never ran, or where release 1.4.0 has run the source since. It changes no file.
void resume_unfinished_moves(std::span<DataDirectory> directories);
// Makes that durable. It must precede the removal of the placeholders.
Result<> remove_resumed_markers(io::Disk& disk, const DataDirectory& directory);

}  // namespace vrlog::storage
