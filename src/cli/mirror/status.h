#pragma once

#include <mutex>
#include <set>
#include <stop_token>

#include "base/time.h"
#include "cli/mirror/partition_id.h"
#include "cli/output.h"

namespace vrlog::cli {

// A comparison of the source and the target is overdue this long after its sync interval.
inline constexpr Duration kMaxSyncDuration = 10s;

// The progress of a mirror. Any thread may use it.
class MirrorStatus {
 public:
  // A mirror that follows calls record_source_ends every sync_interval.
  explicit MirrorStatus(std::optional<Duration> sync_interval) : sync_interval_(sync_interval) {}

  // position is the offset of the source below which the target has every record.
  void record_copy(const PartitionId& id, std::int64_t position, std::size_t record_count);
  // This process has appended or verified the target's records up to end_offset.
  void record_target_end(const PartitionId& id, std::int64_t end_offset);
  // The source's offset before gap_end may hold no record. It precedes the record_copy of that gap.
  void record_gap(const PartitionId& id, std::int64_t gap_end);
  void record_source_end(const PartitionId& id, std::int64_t end_offset);
  // For all partitions. The lag is unknown while the last call is overdue.
  void record_source_ends(const OffsetMap& end_offsets);
  void record_group(const std::string& group);
  // Omits topic from all later reports, even if its copiers are still running.
  void remove_topic(const std::string& topic);
  // An empty string means that there is none.
  void set_problem(std::string problem);
  // From now on, the lag can be 0.
  void record_first_commits();
  // Prints each distinct text once.
  void print_notice(const std::string& text);

  std::uint64_t get_copied_record_count() const;
  std::int64_t get_position(const PartitionId& id) const;
  std::int64_t get_target_end(const PartitionId& id) const;
  std::int64_t get_gap_end(const PartitionId& id) const;
  Json make_report() const;
  // Shows the progress every second until stop is requested: as a line of JSON on standard output
  // if is_json, and otherwise on standard error.
  void show_progress(const std::stop_token& stop, bool is_json) const;

 private:
  struct PartitionProgress {
    std::int64_t position = -1;
    std::int64_t target_end = -1;
    std::int64_t gap_end = 0;
    std::int64_t source_end = 0;
  };

  const std::optional<Duration> sync_interval_;
  mutable std::mutex mutex_;
  MonotonicTime source_ends_time_;
  std::map<PartitionId, PartitionProgress> partitions_;
  std::uint64_t copied_record_count_ = 0;
  std::set<std::string> removed_topics_;
  std::set<std::string> groups_;
  std::set<std::string> notices_;
  std::string problem_ = "starting";
  bool has_copied_commits_ = false;
};

}  // namespace vrlog::cli
