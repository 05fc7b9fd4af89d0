#include "cli/mirror/source_history.h"

#include "cli/mirror/copy_progress.h"

namespace vrlog::cli {
namespace {

// Omits the commits that are no SourceHistory.
Result<SourceHistories> fetch_all_histories(TargetCluster& target) {
  SourceHistories histories;
  for (const auto& [id, commit] : TRY(target.fetch_commits(kHistoryGroup))) {
    try {
      const Json json = Json::parse(commit.metadata);
      SourceHistory history{.cluster_id = json.at("cluster_id"),
                            .has_diverged = json.at("has_diverged"),
                            .is_divergence_foreign = json.value("is_divergence_foreign", false)};
      if (json.contains("topic_id")) json.at("topic_id").get_to(history.topic_id.emplace());
      if (json.contains("leader_epoch"))
        json.at("leader_epoch").get_to(history.leader_epoch.emplace());
      histories.emplace(id, std::move(history));
    } catch (const Json::exception&) {
      continue;
    }
  }
  return histories;
}

}  // namespace

Result<SourceHistories> fetch_histories(TargetCluster& target, const std::string& cluster_id) {
  SourceHistories histories = TRY(fetch_all_histories(target));
  std::erase_if(histories,
                [&](const auto& entry) { return entry.second.cluster_id != cluster_id; });
  return histories;
}

Result<> store_histories(TargetCluster& target, const SourceHistories& histories) {
  GroupCommits commits;
  for (const auto& [id, history] : histories) {
    Json json{{"cluster_id", history.cluster_id}, {"has_diverged", history.has_diverged}};
    if (history.is_divergence_foreign) json["is_divergence_foreign"] = true;
    if (history.topic_id) json["topic_id"] = *history.topic_id;
    if (history.leader_epoch) json["leader_epoch"] = *history.leader_epoch;
    commits[id] = make_mirror_commit(json);
  }
  return target.store_mirror_commits(kHistoryGroup, commits);
}

Result<> store_divergence(TargetCluster& target, const PartitionId& id,
                          const std::string& cluster_id,
                          const std::optional<std::string>& topic_id) {
  SourceHistories histories = TRY(fetch_all_histories(target));
  SourceHistory& history = histories.try_emplace(id, SourceHistory{cluster_id}).first->second;
  if (history.cluster_id != cluster_id) return {};
  const std::optional<std::string> copied_topic_id =
      decode_progress(TRY(target.fetch_commits(kPositionGroup)))[id].source_topic_id;
  history.is_divergence_foreign = (history.is_divergence_foreign || !history.has_diverged) &&
                                  topic_id && copied_topic_id && topic_id != copied_topic_id;
  history.has_diverged = true;
  return store_histories(target, {{id, history}});
}

}  // namespace vrlog::cli
