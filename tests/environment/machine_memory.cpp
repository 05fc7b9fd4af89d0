#include "environment/machine_memory.h"

namespace vrlog::environment {

class MachineMemory::Region final : public io::VolatileRegion {
 public:
  explicit Region(std::shared_ptr<Words> words) : words_(std::move(words)) {}

  Result<std::span<std::uint64_t>> map_words(std::size_t min_word_count) override {
    words_->resize(std::max(words_->size(), min_word_count));
    return std::span(*words_);
  }

 private:
  std::shared_ptr<Words> words_;
};

Result<std::unique_ptr<io::VolatileRegion>> MachineMemory::open_region(
    const std::string& owner_directory, std::uint32_t region_index) {
  std::shared_ptr<Words>& words = regions_[{owner_directory, region_index}];
  if (!words) words = std::make_shared<Words>();
  return std::make_unique<Region>(words);
}

MachineMemory MachineMemory::copy_regions() const {
  MachineMemory copy = *this;
  for (auto& [key, words] : copy.regions_) words = std::make_shared<Words>(*words);
  return copy;
}

}  // namespace vrlog::environment
