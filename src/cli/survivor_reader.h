#pragma once
#include <map>
#include <set>

#include "cli/admin_client.h"
#include "storage/segment/batch_view.h"

namespace vrlog::cli {

using OffsetRanges = std::vector<std::pair<Offset, Offset>>;

// Reads a partition in offset order from the replicas that still answer. Each offset comes from any
// replica that stores it as committed, and past those from the most recent log.
class SurvivorReader {
 public:
  // partition is a partition object of the admin API.
  SurvivorReader(AdminClient& client, Json partition)
      : client_(client), partition_(std::move(partition)) {}

  // Fails if no replica answers, or if two have different histories. With only_node_id, it asks no
  // other node.
  Result<> find_survivors(std::optional<std::int64_t> only_node_id);
  // Returns the next batches, or no bytes at the end. It fails if a survivor stops answering.
  Result<Buffer> read_batches();
  // The first batch can hold deleted records below this offset.
  Offset get_start() const { return start_; }
  // The batches of the last read_batches are compacted below this offset.
  Offset get_last_compacted_end() const { return last_compacted_end_; }

  // Describes what was read so far, and what was not.
  Json make_report() const;

 private:
  // A response of `partition.read_replica`.
  struct ReplicaRead {
    // The epoch and the view.
    using LogView = std::pair<std::uint64_t, std::uint64_t>;

    Offset start;
    Offset committed_end;
    LogView log_view;
    std::uint64_t head = 0;
    Buffer batches;
    std::optional<Offset> damage_end;
    Offset compacted_end;
    std::uint64_t revision = 0;
    // No survivor has applied the compaction that has produced the batches.
    bool is_incomplete = false;
  };

  Result<ReplicaRead> read_replica(std::int64_t node_id, Offset offset);
  // Reads at position_. The revision of the result is 0 unless that node has applied it.
  Result<ReplicaRead> read_survivor(std::int64_t node_id);
  // Returns the batches at position_, or else the first offset after it that a survivor may have.
  Result<ReplicaRead> read_survivors();
  // Fails if two survivors have different batches at offset.
  Result<> compare_batches(Offset offset);
  // Returns those of batches that follow position_, and advances it past them.
  Buffer accept_batches(const ReplicaRead& read);
  void skip_to_offset(Offset offset);

  AdminClient& client_;
  Json partition_;
  // The newest revision comes first.
  std::vector<std::int64_t> survivors_;
  std::vector<std::int64_t> unreachable_nodes_;
  Offset start_;
  Offset committed_end_;
  Offset position_;
  Offset last_compacted_end_;
  OffsetRanges missing_ranges_;
  OffsetRanges incomplete_ranges_;
  std::map<std::int64_t, std::uint64_t> applied_revisions_;
  // The highest of any survivor, and the revisions that have supplied the records below it.
  Offset compacted_end_;
  std::set<std::uint64_t> revisions_;
};

}  // namespace vrlog::cli
