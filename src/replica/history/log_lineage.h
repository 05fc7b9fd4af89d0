#pragma once

#include <vector>

#include "format/entry.h"

namespace vrlog::replica {

// A summary of a committed log that outlives its entries, and shows whether one log is a prefix of
// another. One process prepares all entries from one kViewStart entry to the next, in one chain. So
// two logs are equal up to an op if their last kViewStart entries up to that op are equal.
struct Lineage {
  struct ViewStart {
    format::EntryId id;
    // The entry names the boot of its primary. Before release 1.3.0 it did not, and a primary with
    // an old disk could prepare the same entry a second time.
    bool is_unique = false;

    static void visit_fields(auto& self, auto& field) {
      field("id", self.id);
      field("is_unique", self.is_unique);
    }
  };

  static constexpr std::size_t kMaxViewStartCount = 512;

  // view_starts has every kViewStart entry above this op, in op order.
  Op base;
  std::vector<ViewStart> view_starts;
  format::EntryId head;

  // entry must follow head.
  void add_entry(const format::Entry& entry);
  // Returns the last kViewStart entry up to op, or ViewStart{} if the lineage does not reach it.
  ViewStart find_view_start(Op op) const;
  // entry must be part of the log.
  void truncate_after(format::EntryId entry);

  static void visit_fields(auto& self, auto& field) {
    field("base", self.base);
    field("view_starts", self.view_starts);
    field("head", self.head);
  }
};

enum class Ancestry : std::uint8_t {
  // One history is a prefix of the other.
  kShared,
  kForked,
  // The evidence no longer exists, or a release before 1.3.0 has not kept it.
  kUnknown,
};

Ancestry compare_lineages(const Lineage& left, const Lineage& right);

}  // namespace vrlog::replica
