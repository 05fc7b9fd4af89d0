#pragma once

#include <vector>

#include "partition/command.h"

namespace vrlog::partition {

// Records through which nodes each client's batches without idempotence were stored. See
// UnsequencedOrder.
class OriginTable {
 public:
  // The clients that appended least recently share one row, which can only cause more refusals.
  // Changing either limit changes the replicated state, and needs a new format version.
  static constexpr std::size_t kMaxRowCount = 65536;
  // Replaces it below Feature::kManyOrigins, except in a primary's copy.
  static constexpr std::size_t kMaxFormat7RowCount = 1024;

  bool is_empty() const { return rows_.empty(); }
  // Adopts the limit of version, and evicts the rows that exceed it.
  void select_format(FormatVersion version);
  OriginTable copy_for_primary() const;
  // A batch of origin was stored below end_offset, at log_time.
  void record_batch(const BatchOrigin& origin, Offset end_offset, LogTime log_time);
  // connect_time is a log time at which the connection of origin was not open yet.
  bool may_be_overtaken(const vsr::Origin& origin, LogTime connect_time) const;

  static void visit_fields(auto& self, auto& field) {
    field("rows", self.rows_);
    field("shared_row", self.shared_row_);
  }

 private:
  struct Position {
    // 0 if there is no batch.
    Offset end_offset;
    LogTime log_time;

    auto operator<=>(const Position&) const = default;

    static void visit_fields(auto& self, auto& field) {
      field("end_offset", self.end_offset);
      field("log_time", self.log_time);
    }
  };

  struct Row {
    BatchOrigin origin;
    // Those of the last batch, which came through origin.node, and of the last of any other node.
    Position last;
    Position last_elsewhere;

    Position get_last_outside(NodeId node) const {
      return node == origin.node ? last_elsewhere : last;
    }
    void merge_row(const Row& other);

    static void visit_fields(auto& self, auto& field) {
      field("origin", self.origin);
      field("last", self.last);
      field("last_elsewhere", self.last_elsewhere);
    }
  };

  // Returns the index at which the row of client_hash is, or would be inserted.
  std::size_t find_row_index(std::uint64_t client_hash) const;
  bool has_row_at(std::size_t index, std::uint64_t client_hash) const {
    return index < rows_.size() && rows_[index].origin.client_hash == client_hash;
  }
  // Merges the oldest eighth of rows_ into shared_row_, so that the scan is amortized.
  void evict_rows();

  // Sorted by client_hash.
  std::vector<Row> rows_;
  // Applies to every client that has no row.
  Row shared_row_;
  std::size_t max_row_count_ = kMaxFormat7RowCount;
};

}  // namespace vrlog::partition
