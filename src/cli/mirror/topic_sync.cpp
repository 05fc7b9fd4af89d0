#include "cli/mirror/topic_sync.h"

#include <absl/strings/numbers.h>
#include <fnmatch.h>

#include "cli/mirror/removal_settings.h"
#include "control/topic_settings.h"
#include "format/features.h"

namespace vrlog::cli {
namespace {

using control::kMinInSyncKey;
constexpr const char* kMaxBatchSizeKey = "max.message.bytes";

bool is_enforced_setting(const std::string& key) {
  return std::ranges::count(control::list_effective_settings({}), key,
                            &control::EffectiveSetting::name) > 0;
}

// Returns the values of kRemovalKeys that are set in the source, regardless of their delay.
Properties list_requested_settings(const SourceSettings& source_settings) {
  Properties settings;
  for (const char* key : kRemovalKeys) {
    const auto setting = source_settings.find(key);
    if (setting == source_settings.end()) continue;
    const std::string value = setting->second.delayed_value.value_or(setting->second.value);
    if (const auto normalized = control::normalize_setting(key, value)) {
      settings.emplace(key, *normalized);
    } else if (setting->first == control::kCleanupPolicyKey) {
      // The policy list is empty, so Kafka ignores the limits.
      settings.insert({{key, "delete"}, {"retention.ms", "-1"}, {"retention.bytes", "-1"}});
    }
  }
  return settings;
}

}  // namespace

bool TopicSynchronizer::matches_pattern(const std::string& name) const {
  // Kafka's internal topics have that prefix.
  return !name.starts_with("__") && control::validate_topic_name(name) &&
         std::ranges::any_of(context_.options.topic_patterns, [&](const std::string& pattern) {
           return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
         });
}

Result<> TopicSynchronizer::add_matching_topics() {
  const std::vector<std::string>& patterns = context_.options.topic_patterns;
  if (patterns.empty()) return {};
  for (const std::string& name : TRY(context_.source->list_topics())) {
    if (!matches_pattern(name) || !matched_names_.insert(name).second) continue;
    names_.insert(name);
    context_.target.expect_topic(name);
  }
  if (!matched_names_.empty()) return {};
  return make_error(ErrorCode::kNotFound, "no topic of the source matches {:?}", patterns.front());
}

MirrorResult<TopicSizes> TopicSynchronizer::prepare_topics() {
  TRY(add_matching_topics());
  std::map<std::string, Json> targets = TRY(list_targets());
  // No topic is created unless the source can serve all of them.
  source_sizes_.clear();
  std::map<std::string, std::optional<SourceSettings>> described_settings;
  context_.keys_within_source_retention.clear();
  std::erase_if(suspended_names_, [&](const std::string& name) {
    return !names_.contains(name) || (known_targets_.contains(name) && !targets.contains(name));
  });
  if (suspended_names_ == names_) suspended_names_.clear();
  for (const std::string& name : names_) {
    if (suspended_names_.contains(name)) continue;
    source_sizes_[name] = TRY(context_.source->fetch_partition_count(name));
    described_settings[name] = TRY(attach_topic(name, fetch_source_settings(name)));
    source_settings_[name] =
        TRY(attach_topic(name, choose_settings(name, described_settings.at(name))));
  }
  if (known_targets_.empty()) TRY(check_cluster_ids());
  TopicSizes target_sizes;
  for (const auto& [name, partition_count] : source_sizes_) {
    if (!targets.contains(name))
      targets[name] =
          TRY(attach_topic(name, create_target(name, partition_count, source_settings_.at(name))));
    const Json& target = targets.at(name);
    if (target.value("mirror_state", "") != "target") TRY(adopt_topic(target));
    known_targets_[name] = target.at("partition_count");
    context_.source_topic_sizes[name] = partition_count;
    context_.target_topic_ids[name] = target.at("topic_id");
    Properties settings = source_settings_.at(name);
    settings.merge(target.at("config").get<Properties>());
    record_removal_settings(target, described_settings.at(name));
    context_.sparse_topics.erase(name);
    if (!context_.options.should_renumber &&
        has_feature(FormatVersion{target.value<std::uint16_t>("format_version", 1)},
                    Feature::kCompaction))
      context_.sparse_topics.insert(name);
    context_.codec_requirements[name] = get_codec_requirement(context_.options, settings);
    std::optional<std::uint64_t>& promotion_count = context_.promotion_counts[name];
    promotion_count.reset();
    if (target.contains("promotion_count"))
      target.at("promotion_count").get_to(promotion_count.emplace());
    target_sizes[name] = target.at("partition_count");
    if (target_sizes.at(name) <= partition_count) continue;
    return attach_topic(
        name,
        make_error(ErrorCode::kFailedPrecondition,
                   "topic {:?} has partition_count={} in the source and {} in the target: it was "
                   "recreated, or is another topic",
                   name, partition_count, target_sizes.at(name)));
  }
  return target_sizes;
}

void TopicSynchronizer::record_removal_settings(
    const Json& target, const std::optional<SourceSettings>& source_settings) {
  const std::string name = target.at("name");
  const Properties requested = list_requested_settings(source_settings.value_or(SourceSettings()));
  const Properties current = target.at("config");
  const bool has_compaction = control::has_cleanup_policy(requested, "compact");
  if (has_compaction || control::has_cleanup_policy(current, "compact"))
    context_.compacted_topics.insert(name);
  context_.tombstone_retentions_ms.erase(name);
  if (has_compaction || !source_settings) {
    context_.tombstone_retentions_ms[name] =
        control::get_integer_setting(requested, kTombstoneRetentionKey);
  }
  context_.guarded_settings.erase(name);
  if (!source_settings || !context_.options.should_copy_settings) return;
  context_.removal_settings[name] = select_removal_settings(*source_settings, false);
  Properties result = source_settings_.at(name);
  result.merge(Properties(current));
  if (can_remove_new_records(result))
    context_.guarded_settings[name] = select_removal_settings(*source_settings, true);
  // A stricter setting of the target does not count during its delay, in which it can be undone.
  Properties enforced = target.value("enforced_retention", Json::object());
  enforced.merge(Properties(current));
  for (const auto& [key, value] : requested) {
    if (!is_stricter(requested, enforced, key))
      context_.keys_within_source_retention[name].insert(key);
  }
}

MirrorResult<TopicSizes> TopicSynchronizer::sync_topics(const ProtectedLimits& protected_limits) {
  // A request to the source can take long, and a promoted topic must not change.
  const std::map<std::string, Json> targets = TRY(list_targets());
  std::erase_if(source_sizes_, [&](const auto& entry) {
    const auto target = targets.find(entry.first);
    return target == targets.end() || target->second.value("mirror_state", "") != "target";
  });
  for (const auto& [name, partition_count] : source_sizes_) {
    if (protected_limits.contains(name))
      reject_stricter_settings(targets.at(name), protected_limits.at(name));
    const Json& target = targets.at(name);
    const auto alter_topic = [&](Properties settings) {
      return alter_target(target, partition_count, std::move(settings));
    };
    TRY(attach_topic(name, context_.retention_guard.apply_settings(
                               target, source_settings_.at(name), alter_topic)));
  }
  return source_sizes_;
}

void TopicSynchronizer::reject_stricter_settings(const Json& topic, const Properties& reasons) {
  const std::string name = topic.at("name");
  for (const auto& [key, reason] : reasons) {
    const std::optional<std::string> rejected_key = reject_stricter_setting(
        key, topic.at("config"), context_.options.setting_overrides, source_settings_.at(name));
    if (!rejected_key) continue;
    context_.status.print_notice(fmt::format(
        "topic {:?}: the {} {} is not copied {}; --config sets it", name,
        *rejected_key == control::kCleanupPolicyKey ? "stricter" : "lower", *rejected_key, reason));
  }
}

Result<bool> TopicSynchronizer::remove_promoted_topics() {
  const std::size_t initial_count = names_.size();
  TRY(list_targets());
  return names_.size() < initial_count;
}

Result<std::map<std::string, Json>> TopicSynchronizer::list_targets() {
  const Json list = TRY(context_.admin.call_operation("topic.list"));
  std::map<std::string, Json> targets;
  for (const Json& topic : list.at("topics")) {
    const std::string name = topic.at("name");
    targets[name] = topic;
    if (topic.value("mirror_state", "") != "promoted" || names_.erase(name) == 0) continue;
    if (!context_.options.should_follow || (names_.empty() && known_targets_.empty())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "topic {:?} of the target is promoted; to copy into it again, stop its "
                        "producers and run `vrlog topic demote {}`",
                        name, name);
    }
    context_.status.remove_topic(name);
    context_.status.print_notice(
        fmt::format("topic {:?} is promoted, and is no longer copied", name));
  }
  return targets;
}

Result<std::optional<SourceSettings>> TopicSynchronizer::fetch_source_settings(
    const std::string& name) {
  if (undescribed_names_.contains(name)) return std::nullopt;
  Result<SourceSettings> settings = context_.source->fetch_settings(name);
  if (settings) {
    settings->try_emplace(control::kCleanupPolicyKey, SourceSetting{"delete"});
    return *std::move(settings);
  }
  const ErrorCode code = settings.error().code;
  if (!context_.options.should_copy_settings && code != ErrorCode::kUnavailable) {
    undescribed_names_.insert(name);
  } else if (code == ErrorCode::kUnsupportedVersion) {
    context_.status.print_notice("the source lacks DescribeConfigs, so no topic setting is copied");
  } else {
    return tl::unexpected(settings.error());
  }
  return std::nullopt;
}

Result<Properties> TopicSynchronizer::choose_settings(
    const std::string& name, const std::optional<SourceSettings>& source_settings) {
  Properties settings = context_.options.setting_overrides;
  if (!context_.options.should_copy_settings || !source_settings) return settings;
  const std::string& policy = source_settings->at(control::kCleanupPolicyKey).value;
  // The translation of committed offsets needs every renumbered record.
  if (policy.find("compact") != std::string::npos && context_.options.should_renumber) {
    settings.emplace(control::kCleanupPolicyKey, "delete");
    context_.status.print_notice(
        fmt::format("topic {:?}: a renumbered copy is not compacted", name));
  }
  // Kafka ignores the retention limits of any other topic, also of one whose policy list is empty.
  const bool has_retention = policy.find("delete") != std::string::npos;
  if (!has_retention) settings.insert({{"retention.ms", "-1"}, {"retention.bytes", "-1"}});
  for (const auto& [key, setting] : *source_settings) {
    if (control::is_inert_setting(key) && !setting.is_explicit) continue;
    // Kafka 4 limits timestamps by default, and a target without that feature would refuse it.
    if (key != control::kCleanupPolicyKey &&
        control::find_compaction_setting({{key, setting.value}}) &&
        (!setting.is_explicit || !TRY(has_timestamp_limits(name, key))))
      continue;
    if (setting.delayed_value && !settings.contains(key)) {
      context_.status.print_notice(fmt::format(
          "topic {:?}: the shorter {} is not copied until its delay in the source has ended", name,
          key));
    }
    if (!settings.contains(key)) copy_setting(name, key, setting, settings);
  }
  return settings;
}

Result<bool> TopicSynchronizer::has_timestamp_limits(const std::string& name,
                                                     const std::string& key) {
  const Json status = TRY(context_.admin.call_operation("cluster.status", {{"max_groups", 0}}));
  if (has_feature(FormatVersion{status.at("format_level").get<std::uint16_t>()},
                  Feature::kCompaction))
    return true;
  context_.status.print_notice(
      fmt::format("topic {:?}: {} is not copied before the target is finalized", name, key));
  return false;
}

void TopicSynchronizer::copy_setting(const std::string& name, const std::string& key,
                                     const SourceSetting& setting, Properties& settings) {
  if (const auto value = control::normalize_setting(key, setting.value)) {
    settings[key] = *value;
  } else if (std::int64_t size = 0; key == kMaxBatchSizeKey &&
                                    absl::SimpleAtoi(setting.value, &size) &&
                                    size > control::kLargeBatchThreshold) {
    // Unlike a higher limit, this one needs no particular format or wal_size in the target.
    settings[key] = std::to_string(control::kLargeBatchThreshold);
    context_.status.print_notice(fmt::format(
        "topic {:?}: {}={} exceeds vrlog's maximum, so the target gets {}; --config sets it", name,
        key, size, settings[key]));
  } else if (setting.is_explicit || is_enforced_setting(key)) {
    context_.status.print_notice(fmt::format(
        "topic {:?}: the unsupported setting {:?}={:?} is not copied", name, key, setting.value));
  }
}

Result<> TopicSynchronizer::check_cluster_ids() {
  const std::string cluster_id = TRY(context_.target.fetch_cluster_id());
  if (cluster_id == context_.source->get_cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--from and --bootstrap both name cluster_id={:?}", cluster_id);
  }
  const std::string admin_cluster_id =
      TRY(context_.admin.call_operation("cluster.status", {{"max_groups", 0}})).at("cluster_id");
  if (admin_cluster_id == cluster_id) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--bootstrap names cluster_id={:?} and --admin names cluster_id={:?}; both "
                    "must name the target",
                    cluster_id, admin_cluster_id);
}

Result<Json> TopicSynchronizer::create_target(const std::string& name, std::int32_t partition_count,
                                              Properties settings) {
  if (known_targets_.contains(name))
    return make_error(ErrorCode::kNotFound, "topic {:?} was deleted from the target", name);
  // The limit of kMinInSyncKey depends on the replica count, which the target may choose.
  std::erase_if(settings, [](const auto& setting) {
    return setting.first == kMinInSyncKey ||
           setting.second == control::get_setting({}, setting.first);
  });
  Json request{
      {"name", name}, {"partitions", partition_count}, {"config", settings}, {"mirror", true}};
  if (context_.options.replica_count) request["replicas"] = *context_.options.replica_count;
  Result<Json> topic = context_.admin.call_operation("topic.create", request);
  // Another mirror has created it since the listing.
  if (!topic && topic.error().code == ErrorCode::kAlreadyExists)
    topic.error().code = ErrorCode::kUnavailable;
  return topic;
}

MirrorResult<> TopicSynchronizer::adopt_topic(const Json& topic) {
  const std::string name = topic.at("name");
  const TopicSizes sizes{{name, topic.at("partition_count").get<std::int32_t>()}};
  for (const auto& [id, range] : TRY(context_.target.list_ranges(sizes))) {
    if (range.end == 0) continue;
    return attach_topic(
        name,
        make_error(ErrorCode::kFailedPrecondition,
                   "topic {:?} of the target is in use and is not a mirror target; delete it, or "
                   "run `vrlog topic demote {}` if the source continues its records",
                   name, name));
  }
  TRY(context_.admin.call_operation("topic.demote", {{"name", name}}));
  return {};
}

Result<> TopicSynchronizer::alter_target(const Json& topic, std::int32_t partition_count,
                                         Properties settings) {
  const std::string name = topic.at("name");
  const std::int32_t target_count = topic.at("partition_count");
  if (settings.contains(kMinInSyncKey) &&
      !context_.options.setting_overrides.contains(kMinInSyncKey)) {
    const int majority_size = (topic.at("replica_count").get<int>() / 2) + 1;
    const int source_count = std::stoi(settings[kMinInSyncKey]);
    settings[kMinInSyncKey] = std::to_string(std::min(source_count, majority_size));
    // That is the target's default.
    if (source_count == majority_size && !topic.at("config").contains(kMinInSyncKey))
      settings.erase(kMinInSyncKey);
  }
  const control::TopicSettings current = topic.at("config");
  std::erase_if(settings, [&](const auto& setting) {
    return setting.second == control::get_setting(current, setting.first);
  });
  if (settings.empty() && target_count == partition_count) return {};
  TRY(context_.admin.call_operation(
      "topic.alter", {{"name", name}, {"partitions", partition_count}, {"config", settings}}));
  return {};
}

}  // namespace vrlog::cli
