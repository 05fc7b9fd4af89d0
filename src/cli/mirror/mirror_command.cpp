#include <thread>

#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/mirror/commit_barrier.h"
#include "cli/mirror/copier_pool.h"
#include "cli/mirror/group_sync.h"
#include "cli/mirror/source_properties.h"
#include "cli/mirror/topic_prober.h"
#include "cli/mirror/topic_sync.h"

namespace vrlog::cli {
namespace {

// The retries for one topic block the others, and only a failed session suspends that topic. The
// next session continues the retries.
constexpr Duration kMaxSharedRetryDuration = 3s;
// How long a sync waits for the copiers to reach the source's ends.
constexpr Duration kMaxCommitWait = 200ms;

// Runs sessions. Each one finds its positions in the target, as a new process would, so a transient
// error, a crash and a change of the partitions all take the same path.
class Mirror {
 public:
  explicit Mirror(MirrorContext& context) : context_(context) {}

  Result<> run_sessions() {
    MonotonicTime progress_time = std::chrono::steady_clock::now();
    while (!is_finished_) {
      const std::uint64_t initial_count = context_.status.get_copied_record_count();
      const MirrorResult<> result = run_session();
      if (result) continue;
      const Error& error = result.error().reason;
      // The records of a promoted topic's producers look like a divergence.
      if (error.code == ErrorCode::kFailedPrecondition &&
          topics_.remove_promoted_topics().value_or(false))
        continue;
      record_divergence(result.error());
      if (!result.error().is_restart) commit_barrier_.clear_commits();
      if (abandon_failed_topic(result.error().topic, error)) continue;
      if (!result.error().is_restart) {
        context_.status.set_problem(TRY(describe_transient_error(error)));
        if (suspend_unavailable_topics()) continue;
      }
      const MonotonicTime now = std::chrono::steady_clock::now();
      if (context_.status.get_copied_record_count() > initial_count) progress_time = now;
      if (!has_followed_ && now - progress_time >= context_.options.timeout)
        return tl::unexpected(error);
      std::this_thread::sleep_for(200ms);
    }
    return topic_result_;
  }

 private:
  void record_divergence(const MirrorError& error) {
    if (!error.diverged_index) return;
    const Result<std::string> topic_id = context_.source->fetch_topic_id(error.topic);
    const Result<> stored = store_divergence(context_.target, {error.topic, *error.diverged_index},
                                             context_.source->get_cluster_id(),
                                             topic_id ? std::optional(*topic_id) : std::nullopt);
    if (!stored)
      context_.status.print_notice("the divergence is not stored: " + stored.error().message);
  }

  // A following mirror continues without the topic of a final error, unless it is the last.
  bool abandon_failed_topic(const std::string& topic, const Error& error) {
    const bool is_final = error.code == ErrorCode::kFailedPrecondition;
    const std::set<std::string>& names = topics_.get_names();
    if (!context_.options.should_follow || !is_final || names.size() < 2 || !names.contains(topic))
      return false;
    context_.status.print_notice(error.message + "; the other topics are still copied");
    // The lag without this topic must not be reported.
    context_.status.set_problem(error.message);
    topics_.remove_topic(topic);
    topic_result_ = tl::unexpected(error);
    return true;
  }

  // A following mirror continues without the topics that have an unavailable partition, unless all
  // have one. Returns whether it has suspended a further topic.
  bool suspend_unavailable_topics() {
    const std::set<std::string>& names = topics_.get_names();
    if (!context_.options.should_follow || names.size() < 2) return false;
    std::set<std::string> unavailable_names = create_prober().find_unavailable_topics(names, {});
    if (unavailable_names == names) unavailable_names.clear();
    return !std::ranges::includes(std::exchange(topics_.get_suspended_names(), unavailable_names),
                                  unavailable_names);
  }

  TopicProber create_prober() {
    add_known_brokers();
    return {context_.options.source_properties, unconnected_target_, topics_.get_target_sizes()};
  }

  std::string describe_omitted_topics() {
    if (!topic_result_) return topic_result_.error().message;
    const std::set<std::string>& names = topics_.get_suspended_names();
    if (names.empty()) return "";
    return fmt::format("topic {:?} has an unavailable partition; the other topics are still copied",
                       *names.begin());
  }

  // New clients can then reach the source while the brokers of --from are down.
  void add_known_brokers() {
    if (!context_.source || context_.source->get_brokers().empty()) return;
    std::string& addresses = context_.options.source_properties.at(kBootstrapProperty);
    addresses = configured_addresses_;
    for (const auto& [id, address] : context_.source->get_brokers())
      addresses += fmt::format(",{}", address);
  }

  Result<> create_source_client() {
    Properties properties = context_.options.source_properties;
    // This client reads no record. Its end offsets include the records behind an open transaction.
    properties["isolation.level"] = "read_uncommitted";
    context_.source = TRY(SourceClient::create_client(properties));
    if (!has_faulty_scram(properties) || properties.contains(kLoginRelayProperty) ||
        !context_.source->is_login_refused() || !can_relay_login(properties))
      return {};
    context_.options.source_properties[kLoginRelayProperty] = "true";
    return create_source_client();
  }

  // The lag of an earlier run without --follow never expires. It would permit a promotion after a
  // session that fails before its first comparison.
  Result<> invalidate_stored_lags() {
    GroupCommits commits = TRY(context_.target.fetch_commits(kPositionGroup));
    std::erase_if(commits, [&](const auto& entry) {
      const std::string& topic = entry.first.topic;
      return !topics_.get_names().contains(topic) && !topics_.matches_pattern(topic);
    });
    return context_.target.store_mirror_commits(kPositionGroup, remove_final_lags(commits));
  }

  MirrorResult<> run_session() {
    TRY(invalidate_stored_lags());
    add_known_brokers();
    TRY(create_source_client());
    const TopicSizes topics = TRY(topics_.prepare_topics());
    is_finished_ = topics.empty();
    if (is_finished_) return {};
    for (const auto& [name, partition_count] : topics) unconnected_target_.expect_topic(name);
    add_known_brokers();
    if (!context_.source_groups)
      context_.source_groups = TRY(create_source_groups(context_.options.source_properties));
    codec_requirements_ = context_.codec_requirements;
    promotion_counts_ = context_.promotion_counts;
    tombstone_retentions_ms_ = context_.tombstone_retentions_ms;
    removal_settings_ = context_.removal_settings;
    guarded_settings_ = context_.guarded_settings;
    sparse_topics_ = context_.sparse_topics;
    target_topic_ids_ = context_.target_topic_ids;
    ProgressTracker tracker(context_);
    CopyPositions positions = TRY(tracker.find_copy_positions(topics));
    if (TRY(sync_topics(tracker)) != topics) return {};
    TRY(choose_codecs(topics, positions));
    CopierPool copiers;
    TRY(copiers.start_copiers(context_, unconnected_target_, tracker, positions));
    if (context_.options.should_follow) return follow_source(copiers, tracker, topics);
    context_.status.set_problem("");
    for (bool is_complete = false; !is_complete;)
      is_complete = TRY(copiers.wait_for_completion(1h));
    // Commits that have to wait for further records are copied by the next session.
    is_finished_ = TRY(sync_metadata(tracker, topics)) && !are_commits_postponed_;
    return {};
  }

  // tracker must have verified the source.
  MirrorResult<TopicSizes> sync_topics(const ProgressTracker& tracker) {
    context_.retention_guard.record_source_starts(tracker.get_source_starts());
    return topics_.sync_topics(tracker.list_protected_limits());
  }

  Result<> choose_codecs(const TopicSizes& topics, CopyPositions& positions) {
    for (const auto& [topic, partition_count] : topics) {
      CodecRequirement codec = codec_requirements_.at(topic);
      if (!codec) codec = TRY(choose_small_codec(*context_.source, topic, partition_count));
      for (const PartitionId& id : list_partitions({{topic, partition_count}}))
        positions.at(id).compression = *codec;
    }
    return {};
  }

  // Returns once the set of partitions has changed, or with an error.
  MirrorResult<> follow_source(CopierPool& copiers, ProgressTracker& tracker, TopicSizes topics) {
    has_followed_ = true;
    const std::size_t topic_count = topics_.get_names().size();
    std::optional<TopicWatcher> watcher(std::in_place, create_prober(),
                                        topics_.get_suspended_names());
    // A suspended topic can have copiers, which end with its promotion.
    while (topics_.get_names().size() == topic_count) {
      if (const std::set<std::string> names = watcher->get_available_topics(); !names.empty()) {
        for (const std::string& name : names) topics_.get_suspended_names().erase(name);
        return {};
      }
      const MirrorResult<bool> is_unchanged = sync_metadata(tracker, topics);
      if (is_unchanged && !*is_unchanged) return {};
      if (!is_unchanged && (is_unchanged.error().is_restart || is_unchanged.error().diverged_index))
        return tl::unexpected(is_unchanged.error());
      context_.status.set_problem(
          is_unchanged ? describe_omitted_topics()
                       : TRY(attach_topic(is_unchanged.error().topic,
                                          describe_transient_error(is_unchanged.error().reason))));
      if (!is_unchanged && suspend_session_topics(topics))
        watcher.emplace(create_prober(), topics_.get_suspended_names());
      TRY(wait_for_next_sync(copiers, is_unchanged && are_commits_postponed_));
    }
    return {};
  }

  MirrorResult<> wait_for_next_sync(CopierPool& copiers, bool awaits_commits) {
    const Duration interval = context_.options.sync_interval;
    const MonotonicTime deadline = std::chrono::steady_clock::now() + interval;
    do {
      TRY(copiers.wait_for_completion(awaits_commits ? std::min<Duration>(interval, 50ms)
                                                     : interval));
    } while (awaits_commits && !commit_barrier_.has_admissible_commits() &&
             std::chrono::steady_clock::now() < deadline);
    return {};
  }

  // Suspends the topics of a session that have an unavailable partition and removes them from
  // topics, unless all have one. Their copiers continue. Returns whether it has removed any.
  bool suspend_session_topics(TopicSizes& topics) {
    if (topics.size() < 2) return false;
    std::set<std::string> names;
    for (const auto& [name, partition_count] : topics) names.insert(name);
    const std::set<std::string> unavailable_names =
        create_prober().find_unavailable_topics(names, {});
    if (unavailable_names == names) return false;
    for (const std::string& name : unavailable_names) {
      topics_.get_suspended_names().insert(name);
      topics.erase(name);
    }
    return !unavailable_names.empty();
  }

  // Reads the settings and commits, verifies the source, and only then applies them. Returns
  // whether topics are still the partitions to copy, and none was promoted, replaced or given
  // another codec or removal setting during the session.
  MirrorResult<bool> sync_metadata(ProgressTracker& tracker, const TopicSizes& topics) {
    if (TRY(topics_.prepare_topics()) != topics || context_.promotion_counts != promotion_counts_ ||
        context_.target_topic_ids != target_topic_ids_ ||
        context_.tombstone_retentions_ms != tombstone_retentions_ms_ ||
        context_.removal_settings != removal_settings_ ||
        context_.guarded_settings != guarded_settings_ ||
        context_.sparse_topics != sparse_topics_ ||
        context_.codec_requirements != codec_requirements_)
      return false;
    Result<SourceCommits> commits = groups_.fetch_source_commits(topics);
    TRY(tracker.update_progress(topics));
    std::optional<SourceCommits> admitted;
    if (commits) {
      admitted = commit_barrier_.admit_commits(
          *commits, tracker.get_source_ends(),
          context_.options.should_follow ? kMaxCommitWait : Duration::zero());
    }
    const std::set<std::string> delayed_topics = find_delayed_topics(topics, commits);
    TRY(tracker.store_progress(delayed_topics));
    TRY(tracker.check_unverified_keys());
    if (TRY(sync_topics(tracker)) != topics) return false;
    if (!commits) return tl::unexpected(commits.error());
    are_commits_postponed_ = !admitted;
    if (!admitted) return true;
    TRY(groups_.sync_groups(topics, *admitted, tracker.get_progress()));
    copied_commits_ = *std::move(admitted);
    if (const auto names = find_delayed_topics(topics, commits); names != delayed_topics)
      TRY(tracker.store_delayed_topics(names));
    TRY(groups_.check_omissions());
    context_.status.record_first_commits();
    return true;
  }

  // Returns the topics whose commits in the target may be behind the source's. commits is the last
  // result of fetch_source_commits.
  std::set<std::string> find_delayed_topics(const TopicSizes& topics,
                                            const Result<SourceCommits>& commits) const {
    if (commits && !groups_.has_unavailable_coordinator())
      return find_changed_topics(copied_commits_, *commits);
    std::set<std::string> names;
    for (const auto& [name, partition_count] : topics) names.insert(name);
    return names;
  }

  MirrorContext& context_;
  const std::string configured_addresses_ =
      context_.options.source_properties.at(kBootstrapProperty);
  // Its copies share no connection.
  TargetCluster unconnected_target_ = context_.target;
  TopicSynchronizer topics_{context_};
  GroupSynchronizer groups_{context_};
  CommitBarrier commit_barrier_{context_.status};
  // The last sync_metadata has copied no commits, because the copy lacked records.
  bool are_commits_postponed_ = false;
  // Those of the last successful sync_groups.
  SourceCommits copied_commits_;
  // As of the start of the session.
  decltype(MirrorContext::promotion_counts) promotion_counts_;
  decltype(MirrorContext::target_topic_ids) target_topic_ids_;
  decltype(MirrorContext::tombstone_retentions_ms) tombstone_retentions_ms_;
  decltype(MirrorContext::removal_settings) removal_settings_;
  decltype(MirrorContext::guarded_settings) guarded_settings_;
  decltype(MirrorContext::sparse_topics) sparse_topics_;
  decltype(MirrorContext::codec_requirements) codec_requirements_;
  // The error of the last topic that was abandoned.
  Result<> topic_result_;
  bool has_followed_ = false;
  bool is_finished_ = false;
};

Result<> run_mirror(const Arguments& arguments) {
  TRY(load_rdkafka());
  MirrorOptions options = TRY(parse_mirror_options(arguments));
  TargetCluster target = TRY(TargetCluster::create_client(arguments));
  if (options.should_follow && (options.topics.size() > 1 || !options.topic_patterns.empty()))
    target.limit_retry_duration(kMaxSharedRetryDuration);
  MirrorContext context{
      .options = std::move(options), .target = std::move(target), .admin = AdminClient(arguments)};
  const bool is_json_stream = context.options.should_follow && arguments.is_enabled("--json");
  {
    const std::jthread reporter(
        [&](const std::stop_token& stop) { context.status.show_progress(stop, is_json_stream); });
    TRY(Mirror(context).run_sessions());
  }
  if (is_json_stream) return {};
  print_result(arguments, context.status.make_report(), [&](const Json& report) {
    make_line_printer(
        "Copied {copied_record_count} records, and the offsets of {group_count} groups.")(report);
    if (!context.options.should_follow)
      fmt::print("The target refuses producers until `vrlog topic promote NAME`.\n");
  });
  return {};
}

}  // namespace

Command make_mirror_command() {
  return {"mirror", "Copy topics from any Kafka-protocol cluster, keeping their offsets.",
          make_mirror_options(), run_mirror};
}

}  // namespace vrlog::cli
