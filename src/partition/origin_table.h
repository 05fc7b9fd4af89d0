#pragma once

#include <vector>

#include "partition/command.h"

namespace vrlog::partition {

// Records through which nodes the batches without idempotence were stored.
//
// A producer has one connection to each node, so only a batch that came through another node can
// overtake one of its batches. That batch was stored after the overtaken one's connection was
// opened, and after all earlier batches of that connection.
class OriginTable {
 public:
  // The clients that appended least recently share one row, which can only cause more refusals.
  // Changing it changes the replicated state, and needs a new format version.
  static constexpr std::size_t kMaxRowCount = 64;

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

  std::vector<Row> rows_;
  Row shared_row_;
};

}  // namespace vrlog::partition
