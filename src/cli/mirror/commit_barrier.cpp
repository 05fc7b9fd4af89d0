#include "cli/mirror/commit_barrier.h"

#include <ranges>
#include <thread>

namespace vrlog::cli {

std::set<std::string> find_changed_topics(const SourceCommits& old_commits,
                                          const SourceCommits& new_commits) {
  std::set<std::string> topics;
  const auto add_unmatched_topics = [&](const SourceCommits& commits, const SourceCommits& others) {
    for (const auto& [group, group_commits] : commits) {
      const auto other = others.find(group);
      for (const auto& [id, commit] : group_commits) {
        if (other == others.end() || !other->second.contains(id) || other->second.at(id) != commit)
          topics.insert(id.topic);
      }
    }
  };
  add_unmatched_topics(old_commits, new_commits);
  add_unmatched_topics(new_commits, old_commits);
  return topics;
}

std::optional<SourceCommits> CommitBarrier::admit_commits(SourceCommits commits,
                                                          OffsetMap source_ends, Duration timeout) {
  const bool has_offsets = !std::ranges::all_of(
      std::views::values(commits), [](const auto& offsets) { return offsets.empty(); });
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (has_offsets && !is_reached(source_ends) && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(2ms);
  if (!has_offsets || is_reached(source_ends)) {
    waiting_.reset();
    return commits;
  }
  if (waiting_ &&
      !std::ranges::equal(std::views::keys(waiting_->source_ends), std::views::keys(source_ends)))
    waiting_.reset();
  std::optional<SourceCommits> admitted;
  if (has_admissible_commits()) admitted = std::exchange(waiting_, std::nullopt)->commits;
  if (!waiting_) waiting_ = {std::move(commits), std::move(source_ends)};
  return admitted;
}

bool CommitBarrier::is_reached(const OffsetMap& source_ends) const {
  return std::ranges::all_of(source_ends, [&](const auto& entry) {
    return status_.get_position(entry.first) >= entry.second;
  });
}

}  // namespace vrlog::cli
