#include "control/topic_state.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"

namespace vrlog::control {
namespace {

constexpr std::string_view kDeletedPrefix = "@deleted:";

void add_hash(std::uint32_t hash, std::vector<std::uint32_t>& hashes) {
  if (hashes.size() < kMaxReleasedNameCount && std::ranges::count(hashes, hash) == 0)
    hashes.push_back(hash);
}

}  // namespace

std::string_view get_mirror_state_name(MirrorState state) {
  constexpr std::array kNames{"none", "target", "promoted"};
  return kNames.at(static_cast<std::size_t>(state));
}

void TopicState::set_mirror_state(MirrorState state) {
  // The end of a promotion counts too, because release 1.4.0 may have executed its start.
  if (state == MirrorState::kPromoted || mirror_state == MirrorState::kPromoted) ++promotion_count;
  mirror_state = state;
}

bool TopicState::has_released_name(std::string_view name) const {
  return released_name_hashes.size() >= kMaxReleasedNameCount ||
         std::ranges::count(released_name_hashes, compute_crc32c(to_bytes(name))) > 0;
}

void TopicState::add_released_name(std::string_view name) {
  add_hash(compute_crc32c(to_bytes(name)), released_name_hashes);
}

void TopicState::merge_released_names(const TopicState& source) {
  for (const std::uint32_t hash : source.released_name_hashes) add_hash(hash, released_name_hashes);
}

std::string make_deleted_name_prefix(std::string_view name) {
  return fmt::format("{}{}:", kDeletedPrefix, name);
}

std::string_view get_original_name(std::string_view name) {
  if (!name.starts_with(kDeletedPrefix)) return name;
  name.remove_prefix(kDeletedPrefix.size());
  return name.substr(0, name.find(':'));
}

}  // namespace vrlog::control
