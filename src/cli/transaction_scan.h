#pragma once

#include <map>

#include "cli/survivor_reader.h"

namespace vrlog::cli {

// Finds from their markers which of a partition's surviving transactions are committed.
class TransactionScan {
 public:
  // Reads batches, which reader has just returned, and then all that reader has left.
  static Result<TransactionScan> scan_batches(SurvivorReader reader, Buffer batches);

  // Whether a read_committed consumer sees batch, which is transactional and was scanned.
  bool is_visible(storage::BatchView batch) const;
  // Lists the transactions whose marker is missing. Their records are not visible.
  const Json& get_undecided_transactions() const { return undecided_; }

 private:
  void abandon_open_transactions();

  // By producer ID: the first offset of its open transaction.
  std::map<std::int64_t, Offset> first_offsets_;
  // By producer ID and first offset: the end of a transaction that is aborted or undecided.
  std::map<std::pair<std::int64_t, Offset>, Offset> hidden_ends_;
  Offset position_;
  Json undecided_ = Json::array();
};

}  // namespace vrlog::cli
