#pragma once

#include <optional>

#include "storage/files.h"

// The files of a replica's directory that record its history. All functions block.
namespace vrlog::storage {

std::string get_parent_path(const std::string& path);

// The content of a checkpoint file. The annex is the content of a second CheckpointFile frame,
// which releases before 1.3.0 neither write nor read. The checkpoint is valid without it.
Buffer encode_checkpoint_file(const CheckpointFile& checkpoint, FormatVersion version,
                              const Buffer& annex);
// Returns no bytes if the annex is missing or damaged.
// A read error is returned, because the annex may be intact.
Result<Buffer> read_checkpoint_annex(io::Disk& disk, const std::string& replica_path,
                                     const format::CheckpointId& id);
// Reads the file from the device. An error says nothing about the file.
Result<bool> is_checkpoint_intact(io::Disk& disk, const std::string& replica_path,
                                  const format::CheckpointId& id);

// The replica has stopped because its committed log differs from that of peer, at op or before.
// The marker is an empty file, so no damage can change it.
struct ForkMarker {
  NodeId peer;
  Op op;
};

Result<std::optional<ForkMarker>> read_fork_marker(io::Disk& disk, const std::string& replica_path);
Result<> write_fork_marker(io::Disk& disk, const std::string& replica_path, ForkMarker marker);
Result<> remove_fork_markers(io::Disk& disk, const std::string& replica_path);

}  // namespace vrlog::storage
