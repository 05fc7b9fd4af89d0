#include "cli/mirror/status.h"

#include <condition_variable>

#include "cli/progress.h"

namespace vrlog::cli {

void MirrorStatus::record_copy(const PartitionId& id, std::int64_t position,
                               std::size_t record_count) {
  const std::scoped_lock lock(mutex_);
  partitions_[id].position = position;
  copied_record_count_ += record_count;
}

void MirrorStatus::record_target_end(const PartitionId& id, std::int64_t end_offset) {
  const std::scoped_lock lock(mutex_);
  partitions_[id].target_end = end_offset;
}

void MirrorStatus::record_gap(const PartitionId& id, std::int64_t gap_end) {
  const std::scoped_lock lock(mutex_);
  partitions_[id].gap_end = std::max(partitions_[id].gap_end, gap_end);
}

void MirrorStatus::record_source_end(const PartitionId& id, std::int64_t end_offset) {
  const std::scoped_lock lock(mutex_);
  std::int64_t& source_end = partitions_[id].source_end;
  source_end = std::max(source_end, end_offset);
}

void MirrorStatus::record_source_ends(const OffsetMap& end_offsets) {
  for (const auto& [id, end_offset] : end_offsets) record_source_end(id, end_offset);
  const std::scoped_lock lock(mutex_);
  source_ends_time_ = std::chrono::steady_clock::now();
}

void MirrorStatus::record_group(const std::string& group) {
  const std::scoped_lock lock(mutex_);
  groups_.insert(group);
}

void MirrorStatus::remove_topic(const std::string& topic) {
  const std::scoped_lock lock(mutex_);
  removed_topics_.insert(topic);
}

void MirrorStatus::set_problem(std::string problem) {
  const std::scoped_lock lock(mutex_);
  problem_ = std::move(problem);
}

void MirrorStatus::record_first_commits() {
  const std::scoped_lock lock(mutex_);
  has_copied_commits_ = true;
}

void MirrorStatus::print_notice(const std::string& text) {
  const std::scoped_lock lock(mutex_);
  if (notices_.insert(text).second) fmt::print(stderr, "vrlog: {}\n", text);
}

std::uint64_t MirrorStatus::get_copied_record_count() const {
  const std::scoped_lock lock(mutex_);
  return copied_record_count_;
}

std::int64_t MirrorStatus::get_position(const PartitionId& id) const {
  const std::scoped_lock lock(mutex_);
  return partitions_.at(id).position;
}

std::int64_t MirrorStatus::get_target_end(const PartitionId& id) const {
  const std::scoped_lock lock(mutex_);
  return partitions_.at(id).target_end;
}

std::int64_t MirrorStatus::get_gap_end(const PartitionId& id) const {
  const std::scoped_lock lock(mutex_);
  return partitions_.at(id).gap_end;
}

Json MirrorStatus::make_report() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::int64_t> topic_lags;
  std::int64_t total_lag = 0;
  for (const auto& [id, progress] : partitions_) {
    if (removed_topics_.contains(id.topic)) continue;
    const std::int64_t lag = std::max<std::int64_t>(progress.source_end - progress.position, 0);
    topic_lags[id.topic] += lag;
    total_lag += lag;
  }
  std::string problem = problem_;
  const Duration age = std::chrono::steady_clock::now() - source_ends_time_;
  if (problem.empty() && sync_interval_ && age > *sync_interval_ + kMaxSyncDuration)
    problem = fmt::format("the source and the target were last compared {} s ago", age / 1s);
  if (problem.empty() && sync_interval_ && total_lag == 0 && !has_copied_commits_)
    problem = "the commits are not copied yet";
  // The source's end may be outdated while there is a problem.
  return {{"copied_record_count", copied_record_count_},
          {"group_count", groups_.size()},
          {"lag", problem.empty() ? Json(total_lag) : Json()},
          {"topic_lags", problem.empty() ? Json(topic_lags) : Json()},
          {"problem", problem.empty() ? Json() : Json(problem)}};
}

void MirrorStatus::show_progress(const std::stop_token& stop, bool is_json) const {
  ProgressLine line;
  std::mutex timer_mutex;
  std::unique_lock lock(timer_mutex);
  std::condition_variable_any timer;
  std::uint64_t previous_count = 0;
  while (!timer.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); })) {
    Json report = make_report();
    const std::uint64_t count = report.at("copied_record_count");
    const std::uint64_t rate = count - std::exchange(previous_count, count);
    if (is_json) {
      report["records_per_second"] = rate;
      // A closed output does not stop the copy.
      std::puts(report.dump(-1, ' ', false, Json::error_handler_t::replace).c_str());
      std::fflush(stdout);
    } else {
      line.show_progress(
          fmt::format("copied {} records, {}/s; {}", count, rate,
                      report.at("lag").is_null()
                          ? format_value(report.at("problem"))
                          : fmt::format("lag {} records", format_value(report.at("lag")))));
    }
  }
}

}  // namespace vrlog::cli
