#include "control/topic_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

constexpr std::string_view kDeletedPrefix = "@deleted:";
constexpr const char* kVersionKey = "@deleted.version";
constexpr const char* kRemainingTimeKey = "@deleted.remaining.ms";
constexpr const char* kFencedNodesKey = "@deleted.fenced.nodes";
constexpr const char* kStoppedKey = "@deleted.stopped";
constexpr const char* kLeaderEpochKey = "@deleted.leader.epoch";
constexpr const char* kDisplacedReplicasKey = "@displaced.replicas";
constexpr const char* kSharedNameKey = "@shared.name";
constexpr const char* kSharedEpochsKey = "@shared.epochs";
constexpr const char* kRenamedKey = "@renamed";
constexpr const char* kReleasedNamesKey = "@released.names";

std::string make_previous_key(std::string_view name) { return fmt::format("@previous.{}", name); }

// A negative limit means no limit.
bool is_shorter(std::int64_t limit, std::int64_t other_limit) {
  return limit >= 0 && (other_limit < 0 || limit < other_limit);
}

std::optional<std::int64_t> find_integer(const TopicSettings& settings, const std::string& key) {
  const auto found = settings.find(key);
  std::int64_t value = 0;
  if (found == settings.end() || !absl::SimpleAtoi(found->second, &value)) return std::nullopt;
  return value;
}

template <typename Id>
std::set<Id> load_ids(const TopicSettings& settings, const std::string& key) {
  std::set<Id> ids;
  if (const auto found = settings.find(key); found != settings.end()) {
    for (const auto text : absl::StrSplit(found->second, ',')) {
      if (Id id; absl::SimpleAtoi(text, &id.value)) ids.insert(id);
    }
  }
  return ids;
}

std::string hash_name(std::string_view name) {
  return fmt::format("{:08x}", compute_crc32c(to_bytes(name)));
}

// Returns the oldest first.
std::vector<std::string> load_released_name_hashes(const TopicSettings& control_settings) {
  const auto found = control_settings.find(kReleasedNamesKey);
  if (found == control_settings.end()) return {};
  return absl::StrSplit(found->second, ',');
}

void add_released_name_hashes(const std::vector<std::string>& added,
                              TopicSettings& control_settings) {
  std::vector<std::string> hashes = load_released_name_hashes(control_settings);
  for (const std::string& hash : added) {
    if (hashes.size() < kMaxReleasedNameCount && std::ranges::count(hashes, hash) == 0)
      hashes.push_back(hash);
  }
  if (!hashes.empty()) control_settings[kReleasedNamesKey] = join_values(hashes, ",");
}

}  // namespace

std::string make_deleted_name_prefix(std::string_view name) {
  return fmt::format("{}{}:", kDeletedPrefix, name);
}

std::string_view get_original_name(std::string_view name) {
  if (!name.starts_with(kDeletedPrefix)) return name;
  name.remove_prefix(kDeletedPrefix.size());
  return name.substr(0, name.find(':'));
}

std::optional<TopicDeletion> load_deletion(const TopicSettings& settings) {
  const std::optional<std::int64_t> version = find_integer(settings, kVersionKey);
  const std::optional<std::int64_t> remaining_ms = find_integer(settings, kRemainingTimeKey);
  if (!version || !remaining_ms) return std::nullopt;
  const std::int64_t leader_epoch = find_integer(settings, kLeaderEpochKey).value_or(0);
  return TopicDeletion{.version = static_cast<std::uint64_t>(*version),
                       .remaining_time = std::chrono::milliseconds(*remaining_ms),
                       .fenced_nodes = load_ids<NodeId>(settings, kFencedNodesKey),
                       .has_stopped = settings.contains(kStoppedKey),
                       .leader_epoch = LeaderEpoch{static_cast<std::int32_t>(leader_epoch)}};
}

void store_deletion(const std::optional<TopicDeletion>& deletion, TopicSettings& settings) {
  for (const char* key :
       {kVersionKey, kRemainingTimeKey, kFencedNodesKey, kStoppedKey, kLeaderEpochKey})
    settings.erase(key);
  if (!deletion) return;
  settings[kVersionKey] = std::to_string(deletion->version);
  settings[kRemainingTimeKey] = std::to_string(deletion->remaining_time.count());
  if (!deletion->fenced_nodes.empty())
    settings[kFencedNodesKey] = join_values(deletion->fenced_nodes, ",");
  settings[kLeaderEpochKey] = std::to_string(deletion->leader_epoch.value);
  if (deletion->has_stopped) settings[kStoppedKey] = "true";
}

std::set<Incarnation> load_displaced_replicas(const TopicSettings& settings) {
  return load_ids<Incarnation>(settings, kDisplacedReplicasKey);
}

void add_displaced_replicas(const std::set<Incarnation>& incarnations, TopicSettings& settings) {
  std::set<Incarnation> displaced = load_displaced_replicas(settings);
  displaced.insert(incarnations.begin(), incarnations.end());
  if (!displaced.empty()) settings[kDisplacedReplicasKey] = join_values(displaced, ",");
}

bool load_shared_name(const TopicSettings& settings) { return settings.contains(kSharedNameKey); }

void mark_shared_name(TopicSettings& settings) { settings[kSharedNameKey] = "true"; }

bool load_shared_epochs(const TopicSettings& settings) {
  return settings.contains(kSharedEpochsKey);
}

void store_shared_epochs(bool has_shared_epochs, TopicSettings& settings) {
  settings.erase(kSharedEpochsKey);
  if (has_shared_epochs) settings[kSharedEpochsKey] = "true";
}

std::optional<std::string> load_previous_name(const TopicSettings& settings) {
  const auto found = settings.find(kRenamedKey);
  return found == settings.end() ? std::nullopt : std::optional(found->second);
}

void store_previous_name(std::string_view name, TopicSettings& settings) {
  settings[kRenamedKey] = name;
}

bool has_released_name(const TopicSettings& control_settings, std::string_view name) {
  const std::vector<std::string> hashes = load_released_name_hashes(control_settings);
  return hashes.size() >= kMaxReleasedNameCount || std::ranges::count(hashes, hash_name(name)) > 0;
}

void add_released_names(const std::vector<std::string_view>& names,
                        TopicSettings& control_settings) {
  std::vector<std::string> hashes(names.size());
  std::ranges::transform(names, hashes.begin(), hash_name);
  add_released_name_hashes(hashes, control_settings);
}

void merge_released_names(const TopicSettings& source_settings, TopicSettings& control_settings) {
  add_released_name_hashes(load_released_name_hashes(source_settings), control_settings);
}

std::int64_t get_enforced_limit(const TopicSettings& settings, std::string_view name) {
  const std::int64_t limit = get_integer_setting(settings, name);
  const std::int64_t previous = find_integer(settings, make_previous_key(name)).value_or(limit);
  return is_shorter(limit, previous) ? previous : limit;
}

bool has_delayed_retention(const TopicSettings& settings) {
  return std::ranges::any_of(
      kRetentionKeys, [&](const char* name) { return settings.contains(make_previous_key(name)); });
}

void delay_retention(const TopicSettings& old_settings, TopicSettings& settings) {
  end_retention_delay(settings);
  extend_retention_delay(old_settings, settings);
}

void extend_retention_delay(const TopicSettings& old_settings, TopicSettings& settings) {
  for (const char* name : kRetentionKeys) {
    const std::int64_t previous = get_enforced_limit(old_settings, name);
    if (is_shorter(get_enforced_limit(settings, name), previous))
      settings[make_previous_key(name)] = std::to_string(previous);
  }
}

void end_retention_delay(TopicSettings& settings) {
  for (const char* name : kRetentionKeys) settings.erase(make_previous_key(name));
}

TopicSettings remove_state_keys(TopicSettings settings) {
  std::erase_if(settings,
                [](const auto& setting) { return setting.first.starts_with(kStatePrefix); });
  return settings;
}

}  // namespace vrlog::control
