#pragma once

#include "io/disk.h"
#include "storage/replica_files.h"

namespace vrlog::storage {

// Whether the file itself is at fault. A shortage of descriptors or a dead disk fails the listing
// of its directory too.
inline bool is_unopenable(io::Disk& disk, const std::string& path) {
  if (!disk.list_directory(get_parent_path(path))) return false;
  const Result<std::unique_ptr<io::File>> file = disk.open_file(path, {});
  return !file && file.error().code == ErrorCode::kIo;
}

}  // namespace vrlog::storage
