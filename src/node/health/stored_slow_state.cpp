#include "node/health/stored_slow_state.h"

namespace vrlog::node {
namespace {

// The witnesses of the shards have the regions from 0 on.
constexpr std::uint32_t kRegionIndex = UINT32_MAX;
constexpr Duration kMaxAge = 30s;

enum WordIndex : std::uint8_t {
  kSaveTime,
  kResource,
  kHealthyDuration,
  kRecoveryDelay,
  kWordCount
};

Duration to_duration(std::uint64_t word) { return Duration(static_cast<Duration::rep>(word)); }

}  // namespace

StoredSlowState::StoredSlowState(io::VolatileMemory& memory, const std::string& data_directory) {
  auto region = memory.open_region(data_directory, kRegionIndex);
  if (!region) return;
  region_ = std::move(*region);
  words_ = region_->map_words(kWordCount).value_or(std::span<std::uint64_t>());
}

SlowState StoredSlowState::load_state(MonotonicTime now) const {
  if (words_.empty()) return {};
  const MonotonicTime save_time(to_duration(words_[kSaveTime]));
  if (save_time > now || save_time < now - kMaxAge ||
      words_[kResource] > static_cast<std::uint64_t>(SlowResource::kDisk))
    return {};
  return SlowState({.resource = static_cast<SlowResource>(words_[kResource]),
                    .healthy_duration = to_duration(words_[kHealthyDuration]),
                    .recovery_delay = to_duration(words_[kRecoveryDelay])});
}

void StoredSlowState::save_state(const SlowState& state, MonotonicTime now) {
  if (words_.empty()) return;
  const SlowState::Verdict& verdict = state.get_verdict();
  words_[kResource] = static_cast<std::uint64_t>(verdict.resource);
  words_[kHealthyDuration] = verdict.healthy_duration.count();
  words_[kRecoveryDelay] = verdict.recovery_delay.count();
  words_[kSaveTime] = now.time_since_epoch().count();
}

}  // namespace vrlog::node
