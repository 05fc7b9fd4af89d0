#pragma once

#include <map>
#include <optional>
#include <vector>

#include "vsr/log.h"

namespace vrlog::vsr {

// A hash chain that is being assembled backwards from its head.
struct ChainTarget {
  explicit ChainTarget(format::EntryId target_head) : head(target_head), missing(target_head) {}

  format::EntryId head;
  // The highest entry of the chain that the last trace did not find.
  format::EntryId missing;
};

// Verified entries that are not part of the log, from any branch. Nothing is promised about them.
class StagedEntries {
 public:
  std::size_t get_size() const { return size_; }
  const format::Entry* find_entry(format::EntryId id) const;
  // Returns the entry that the primary of view prepared after parent, or null.
  const format::Entry* find_child(format::EntryId parent, format::EpochView view) const;

  // Returns false if the entry was already staged.
  bool add_entry(format::Entry entry);
  void discard_through(Op op);
  void discard_prepared_before(format::EpochView view);

  // Returns the entries, in op order, that lead from an entry of log to target.head. The result is
  // empty if log contains the head, or if the entries up to commit supersede the chain. If an entry
  // is missing, it sets target.missing and returns nothing.
  std::optional<std::vector<format::Entry>> trace_chain(ChainTarget& target, const Log& log,
                                                        Op commit) const;
  // Returns the entries above base, in op order, of the log that a durable record describes. Unlike
  // trace_chain it continues below a missing entry, with the latest one that can precede it. That
  // can be an abandoned entry, so only salvage may use the result.
  std::vector<format::Entry> list_branch(format::EntryId log_head, format::EpochView log_view,
                                         Op base) const;

 private:
  std::map<format::EntryId, format::Entry> entries_;
  std::size_t size_ = 0;
};

}  // namespace vrlog::vsr
