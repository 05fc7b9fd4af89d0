#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"

// Memory that outlives a process but not its machine, and that no restore of a disk changes.
namespace vrlog::io {

// One process at a time has a region open.
class VolatileRegion {
 public:
  virtual ~VolatileRegion() = default;

  // Returns all words of the region, after growing it to at least min_word_count. New words are 0.
  // It does not block. Success invalidates the result of an earlier call.
  virtual Result<std::span<std::uint64_t>> map_words(std::size_t min_word_count) = 0;
  // Returns a value that every restore of the owner directory's block device changes, if there is
  // one. It is not 0.
  virtual std::optional<std::uint64_t> get_mount_id() const { return 1; }
};

class VolatileMemory {
 public:
  virtual ~VolatileMemory() = default;

  // Opens or creates a region. It is kept for as long as the path owner_directory exists.
  virtual Result<std::unique_ptr<VolatileRegion>> open_region(const std::string& owner_directory,
                                                              std::uint32_t region_index) = 0;
};

}  // namespace vrlog::io
