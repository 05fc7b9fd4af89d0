#pragma once

#include "cli/mirror/context.h"

namespace vrlog::cli {

// Gives each topic of the target the partitions and settings of the source.
class TopicSynchronizer {
 public:
  explicit TopicSynchronizer(MirrorContext& context) : context_(context) {}

  // Reads the source's topics, and creates those that the target lacks. Returns the target's sizes
  // of the topics that are still to be copied, which excludes the promoted ones.
  MirrorResult<TopicSizes> prepare_topics();
  // Applies what prepare_topics has read, so the source must be verified between the two calls.
  // Returns the resulting sizes of the topics that are still targets.
  MirrorResult<TopicSizes> sync_topics(const ProtectedLimits& protected_limits);
  // Returns whether a topic that was still to be copied is now promoted.
  Result<bool> remove_promoted_topics();
  // Returns the topics that are still to be copied.
  const std::set<std::string>& get_names() const { return names_; }
  // Returns whether a pattern of --topic selects name.
  bool matches_pattern(const std::string& name) const;
  // The other methods omit these topics, except to notice their promotion.
  std::set<std::string>& get_suspended_names() { return suspended_names_; }
  // Returns the sizes of the target's topics, as of the last prepare_topics that reached each.
  const TopicSizes& get_target_sizes() const { return known_targets_; }
  void remove_topic(const std::string& name) {
    context_.status.remove_topic(name);
    names_.erase(names_.find(name));
  }

 private:
  // Starts copying the source's new topics that match a pattern.
  Result<> add_matching_topics();
  // Returns whether the target accepts key, and otherwise says that it is not copied.
  Result<bool> has_timestamp_limits(const std::string& name, const std::string& key);
  // Stops copying the promoted topics, and returns the other topics of the target by name.
  Result<std::map<std::string, Json>> list_targets();
  // Returns no value if the source lacks DescribeConfigs, or denies it under --skip-settings.
  Result<std::optional<SourceSettings>> fetch_source_settings(const std::string& name);
  // Returns the settings for the target.
  Result<Properties> choose_settings(const std::string& name,
                                     const std::optional<SourceSettings>& source_settings);
  // Stores in the context how each side removes records. target is the entry of topic.list.
  void record_removal_settings(const Json& target,
                               const std::optional<SourceSettings>& source_settings);
  // Adds the nearest value that vrlog accepts to settings, and names a difference.
  void copy_setting(const std::string& name, const std::string& key, const SourceSetting& setting,
                    Properties& settings);
  // Rejects each source setting that has a key in reasons and is stricter than that of topic.
  void reject_stricter_settings(const Json& topic, const Properties& reasons);
  Result<> check_cluster_ids();
  Result<Json> create_target(const std::string& name, std::int32_t partition_count,
                             Properties settings);
  // Makes a topic that has never held a record a mirror target.
  MirrorResult<> adopt_topic(const Json& topic);
  Result<> alter_target(const Json& topic, std::int32_t partition_count, Properties settings);

  MirrorContext& context_;
  std::set<std::string> names_ = context_.options.topics;
  // Those that have ever been in names_, so that a pattern adds none twice.
  std::set<std::string> matched_names_ = names_;
  // What prepare_topics has read, by topic.
  TopicSizes source_sizes_;
  std::map<std::string, Properties> source_settings_;
  // With --skip-settings, the topics whose settings the source has refused. It logs each denial.
  std::set<std::string> undescribed_names_;
  // The topics that this process has seen as mirror targets.
  TopicSizes known_targets_;
  std::set<std::string> suspended_names_;
};

}  // namespace vrlog::cli
