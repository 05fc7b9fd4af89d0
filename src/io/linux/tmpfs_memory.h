#pragma once

#include "io/volatile_memory.h"

namespace vrlog::io {

// Keeps each region in a mapped file of one directory, which it creates. It refuses a directory
// that is not on tmpfs, or that another user owns or can write to.
class TmpfsMemory final : public VolatileMemory {
 public:
  explicit TmpfsMemory(std::string directory) : directory_(std::move(directory)) {}

  // Also deletes the files of regions whose owner_directory no longer exists.
  Result<std::unique_ptr<VolatileRegion>> open_region(const std::string& owner_directory,
                                                      std::uint32_t region_index) override;

 private:
  std::string directory_;
};

}  // namespace vrlog::io
