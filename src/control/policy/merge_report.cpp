#include "control/policy/merge_report.h"

#include "control/cluster_settings.h"
#include "control/text.h"
#include "format/encoder.h"

namespace vrlog::control {
namespace {

using Lines = std::vector<std::string>;

void describe_settings(const std::string& subject, const TopicSettings& previous,
                       const TopicSettings& settings, Lines& lines) {
  TopicSettings all_settings = settings;
  all_settings.insert(previous.begin(), previous.end());
  for (const auto& setting : all_settings) {
    const auto get_value = [&](const TopicSettings& values) {
      return values.contains(setting.first) ? values.at(setting.first) : "the default";
    };
    if (get_value(previous) == get_value(settings)) continue;
    lines.push_back(fmt::format("{}: {} changes from {} to {}", subject, setting.first,
                                get_value(previous), get_value(settings)));
  }
}

bool is_live(const Topic* topic) { return topic != nullptr && !topic->config.deletion; }

void describe_topic(const ClusterView& view, const Topic* previous, const Topic* copied,
                    const Topic& topic, Lines& lines) {
  const std::string subject = fmt::format("topic {:?}", get_original_name(topic.name));
  if (topic.config.deletion) {
    if (!is_live(previous) && !is_live(copied)) return;
    lines.push_back(fmt::format(
        "{} is deleted, as in one of the histories; `vrlog topic undelete {}` restores it for {}s",
        subject, topic.name, topic.config.deletion->get_remaining_time() / 1s));
    return;
  }
  if (!is_live(previous)) {
    lines.push_back(subject + (previous == nullptr ? " is added" : " is undeleted"));
  } else if (previous->name != topic.name) {
    lines.push_back(fmt::format("topic {:?} is renamed to {:?}", previous->name, topic.name));
  }
  if (previous == nullptr) return;
  const auto list_settings = [](const Topic& source) {
    TopicSettings settings = remove_state_keys(source.settings);
    settings["partitions"] = std::to_string(source.partitions.size());
    settings["replicas"] = std::to_string(source.replica_count);
    settings["is_mirror_target"] = fmt::to_string(source.config.is_mirror_target);
    return settings;
  };
  describe_settings(subject, list_settings(*previous), list_settings(topic), lines);
  if (topic.state.has_delayed_retention()) {
    lines.push_back(fmt::format(
        "{}: the shorter retention deletes records in {}s, unless `vrlog topic alter` undoes it",
        subject, view.options.record_deletion_delay / 1s));
  }
}

// Both histories can have added a partition of the same index. The merge keeps only one of the
// groups.
void describe_displaced_groups(const Topic* source, const Topic& topic, Lines& lines) {
  for (std::size_t index = 0; source != nullptr && index < source->partitions.size(); ++index) {
    const Assignment& displaced = *source->partitions[index];
    const format::Membership& kept = topic.partitions.at(index)->membership;
    const auto is_kept = [&](const format::Member& member) { return kept.contains(member); };
    const std::vector<format::Member>& members = displaced.membership.members;
    if (displaced.membership.epoch == kept.epoch ? std::ranges::all_of(members, is_kept)
                                                 : std::ranges::any_of(members, is_kept))
      continue;
    lines.push_back(fmt::format(
        "topic {:?}: partition {} is on nodes [{}], and the other history has it on nodes [{}]; if "
        "both appended to it, copy the records of the latter with `vrlog partition salvage "
        "--from-node`",
        topic.name, index, join_values(topic.partitions[index]->list_member_nodes(), ", "),
        join_values(displaced.list_member_nodes(), ", ")));
  }
}

void describe_users(const ClusterMetadata& previous, const ClusterMetadata& metadata,
                    Lines& lines) {
  for (const auto& [name, user] : previous.users) {
    if (!metadata.users.contains(name)) lines.push_back(fmt::format("user {:?} is deleted", name));
  }
  for (const auto& [name, user] : metadata.users) {
    const User* known = previous.find_user(name);
    if (known != nullptr && format::have_equal_encoding(*known, *user)) continue;
    lines.push_back(fmt::format("user {:?} is {}", name, known == nullptr ? "added" : "changed"));
  }
}

TopicSettings list_cluster_values(const ClusterMetadata& metadata) {
  TopicSettings settings{{"format_level", std::to_string(metadata.formats.level.value)}};
  for (const EffectiveSetting& setting : list_cluster_settings(metadata))
    settings[setting.name] = setting.value;
  return settings;
}

}  // namespace

Lines describe_merge(const ClusterView& view, const ClusterMetadata& previous,
                     const ClusterMetadata& copy) {
  const ClusterMetadata& metadata = view.get_metadata();
  Lines lines;
  for (const auto& [id, topic] : metadata.topics) {
    if (id == kControlTopic) continue;
    describe_topic(view, previous.find_topic(id), copy.find_topic(id), *topic, lines);
    describe_displaced_groups(previous.find_topic(id), *topic, lines);
    describe_displaced_groups(copy.find_topic(id), *topic, lines);
  }
  describe_users(previous, metadata, lines);
  const auto get_quotas = [](const ClusterMetadata& source) {
    return source.quotas ? *source.quotas : QuotaTable();
  };
  if (!format::have_equal_encoding(get_quotas(previous), get_quotas(metadata)))
    lines.emplace_back("the quotas are changed; see `vrlog quota list`");
  describe_settings("cluster", list_cluster_values(previous), list_cluster_values(metadata), lines);
  return lines;
}

}  // namespace vrlog::control
