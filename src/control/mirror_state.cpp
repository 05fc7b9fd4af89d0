#include "control/mirror_state.h"

#include <array>

namespace vrlog::control {
namespace {

constexpr const char* kStateKey = "@mirror.state";
constexpr const char* kChangeKey = "@mirror.version";
constexpr const char* kPromotionCountKey = "@mirror.promotions";

}  // namespace

std::string_view get_mirror_state_name(MirrorState state) {
  constexpr std::array kNames{"none", "target", "promoted"};
  return kNames.at(static_cast<std::size_t>(state));
}

MirrorState load_mirror_state(const TopicSettings& settings) {
  const auto found = settings.find(kStateKey);
  if (found == settings.end()) return MirrorState::kNone;
  return found->second == get_mirror_state_name(MirrorState::kTarget) ? MirrorState::kTarget
                                                                      : MirrorState::kPromoted;
}

std::uint64_t load_promotion_count(const TopicSettings& settings) {
  const auto found = settings.find(kPromotionCountKey);
  return found == settings.end() ? 0 : std::stoull(found->second);
}

void store_mirror_state(MirrorState state, TopicSettings& settings) {
  // The end of a promotion counts too, because release 1.4.0 may have executed its start.
  if (state == MirrorState::kPromoted || load_mirror_state(settings) == MirrorState::kPromoted)
    settings[kPromotionCountKey] = std::to_string(load_promotion_count(settings) + 1);
  settings.erase(kStateKey);
  if (state != MirrorState::kNone) settings[kStateKey] = get_mirror_state_name(state);
}

std::optional<std::uint64_t> load_mirror_change(const TopicSettings& settings) {
  const auto found = settings.find(kChangeKey);
  if (found == settings.end()) return std::nullopt;
  return std::stoull(found->second);
}

void store_mirror_change(std::optional<std::uint64_t> version, TopicSettings& settings) {
  settings.erase(kChangeKey);
  if (version) settings[kChangeKey] = std::to_string(*version);
}

}  // namespace vrlog::control
