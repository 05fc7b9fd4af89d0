#pragma once

#include <map>
#include <vector>

#include "io/volatile_memory.h"

namespace vrlog::environment {

// The memory of a Machine that outlives its processes.
class MachineMemory final : public io::VolatileMemory {
 public:
  Result<std::unique_ptr<io::VolatileRegion>> open_region(const std::string& owner_directory,
                                                          std::uint32_t region_index) override;
  // A region that is still open no longer affects later ones.
  void clear_regions() { regions_.clear(); }
  // Returns a snapshot, which shares no region with this object.
  MachineMemory copy_regions() const;

 private:
  class Region;
  using Words = std::vector<std::uint64_t>;

  std::map<std::pair<std::string, std::uint32_t>, std::shared_ptr<Words>> regions_;
};

}  // namespace vrlog::environment
