#include "control/state_keys.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <utility>

#include "control/text.h"
#include "format/schema.h"

namespace vrlog::control {
namespace {

constexpr std::string_view kLostNodePrefix = "@lost.node.";
constexpr std::string_view kClusterSettingPrefix = "@cluster.";
// A deleted topic has both keys, even with the value 0.
constexpr const char* kDeletionVersionKey = "@deleted.version";
constexpr const char* kRemainingTimeKey = "@deleted.remaining.ms";

// Calls visit_key(key, field) for each key that is absent while its field has the default value.
void visit_optional_keys(auto& state, auto visit_key) {
  if (state.deletion) {
    visit_key("@deleted.fenced.nodes", state.deletion->fenced_nodes);
    visit_key("@deleted.stopped", state.deletion->has_stopped);
    visit_key("@deleted.leader.epoch", state.deletion->leader_epoch);
  }
  visit_key("@displaced.replicas", state.displaced_replicas);
  visit_key("@shared.name", state.has_shared_name);
  visit_key("@shared.epochs", state.has_shared_epochs);
  visit_key("@renamed", state.previous_name);
  visit_key("@previous.retention.bytes", state.previous_retention_bytes);
  visit_key("@previous.retention.ms", state.previous_retention_ms);
  visit_key("@mirror.state", state.mirror_state);
  visit_key("@mirror.promotions", state.promotion_count);
  visit_key("@mirror.version", state.mirror_change_version);
  visit_key("@released.names", state.released_name_hashes);
  visit_key("@decoy.key", state.decoy_key);
}

template <typename Value>
std::string format_key_value(const Value& value) {
  if constexpr (format::OptionalType<Value>) {
    return format_key_value(value.value());
  } else if constexpr (std::same_as<Value, MirrorState>) {
    return std::string(get_mirror_state_name(value));
  } else if constexpr (std::same_as<Value, std::vector<std::uint32_t>>) {
    return fmt::format("{:08x}", fmt::join(value, ","));
  } else if constexpr (format::SortedType<Value>) {
    return join_values(value, ",");
  } else {
    return fmt::format("{}", value);
  }
}

// A malformed integer, which no release writes, yields 0.
template <typename Value>
Value parse_key_value(absl::string_view text) {
  Value value{};
  if constexpr (format::OptionalType<Value>) {
    value = parse_key_value<typename Value::value_type>(text);
  } else if constexpr (std::same_as<Value, bool>) {
    value = true;
  } else if constexpr (std::same_as<Value, std::string>) {
    value = std::string(text);
  } else if constexpr (std::same_as<Value, MirrorState>) {
    value = text == "target" ? MirrorState::kTarget : MirrorState::kPromoted;
  } else if constexpr (std::same_as<Value, std::vector<std::uint32_t>>) {
    for (const absl::string_view part : absl::StrSplit(text, ','))
      if (std::uint32_t hash = 0; absl::SimpleHexAtoi(part, &hash)) value.push_back(hash);
  } else if constexpr (format::SortedType<Value>) {
    for (const absl::string_view part : absl::StrSplit(text, ','))
      value.insert(parse_key_value<typename Value::value_type>(part));
  } else if constexpr (format::StrongIntegerType<Value>) {
    value.value = parse_key_value<decltype(value.value)>(text);
  } else if (!absl::SimpleAtoi(text, &value)) {
    value = 0;
  }
  return value;
}

// Removes the keys that start with prefix, and returns them without it.
TopicSettings take_prefixed_keys(std::string_view prefix, TopicSettings& settings) {
  TopicSettings taken;
  for (auto entry = settings.lower_bound(std::string(prefix));
       entry != settings.end() && entry->first.starts_with(prefix); entry = settings.erase(entry)) {
    taken[entry->first.substr(prefix.size())] = std::move(entry->second);
  }
  return taken;
}

}  // namespace

void add_state_keys(const TopicState& state, TopicSettings& settings) {
  if (state.deletion) {
    settings[kDeletionVersionKey] = format_key_value(state.deletion->version);
    settings[kRemainingTimeKey] = format_key_value(state.deletion->remaining_ms);
  }
  visit_optional_keys(state, [&]<typename Value>(const char* key, const Value& value) {
    if (value != Value{}) settings[key] = format_key_value(value);
  });
  for (const auto& [node, version] : state.lost_nodes)
    settings[fmt::format("{}{}", kLostNodePrefix, node)] = format_key_value(version);
  for (const auto& [name, value] : state.cluster_settings)
    settings[fmt::format("{}{}", kClusterSettingPrefix, name)] = value;
}

TopicState take_state_keys(TopicSettings& settings) {
  TopicState state;
  const auto take_key = [&]<typename Value>(const char* key, Value& value) {
    if (const auto entry = settings.extract(key)) value = parse_key_value<Value>(entry.mapped());
  };
  if (settings.contains(kDeletionVersionKey)) {
    TopicDeletion& deletion = state.deletion.emplace();
    take_key(kDeletionVersionKey, deletion.version);
    take_key(kRemainingTimeKey, deletion.remaining_ms);
  }
  visit_optional_keys(state, take_key);
  for (const auto& [node, version] : take_prefixed_keys(kLostNodePrefix, settings))
    state.lost_nodes[parse_key_value<NodeId>(node)] = parse_key_value<MetadataVersion>(version);
  state.cluster_settings = take_prefixed_keys(kClusterSettingPrefix, settings);
  return state;
}

TopicSettings remove_state_keys(TopicSettings settings) {
  take_prefixed_keys("@", settings);
  return settings;
}

}  // namespace vrlog::control
