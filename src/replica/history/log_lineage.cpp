#include "replica/history/log_lineage.h"

namespace vrlog::replica {

Lineage::ViewStart Lineage::find_view_start(Op op) const {
  const auto next = std::ranges::upper_bound(view_starts, op, {},
                                             [](const ViewStart& start) { return start.id.op; });
  return next == view_starts.begin() ? ViewStart{} : *std::prev(next);
}

void Lineage::add_entry(const format::Entry& entry) {
  head = entry.get_id();
  if (entry.kind != format::EntryKind::kViewStart) return;
  if (view_starts.size() >= kMaxViewStartCount) {
    base = view_starts.front().id.op;
    view_starts.erase(view_starts.begin());
  }
  view_starts.push_back({.id = head, .is_unique = !entry.body.empty()});
}

void Lineage::truncate_after(format::EntryId entry) {
  std::erase_if(view_starts, [&](const ViewStart& start) { return start.id.op > entry.op; });
  base = std::min(base, entry.op);
  head = entry;
}

Ancestry compare_lineages(const Lineage& left, const Lineage& right) {
  const Op common_op = std::min(left.head.op, right.head.op);
  if (common_op == Op{} || left.head == right.head) return Ancestry::kShared;
  if (left.head.op == right.head.op) return Ancestry::kForked;
  const Lineage::ViewStart left_start = left.find_view_start(common_op);
  const Lineage::ViewStart right_start = right.find_view_start(common_op);
  if (left_start.id == right_start.id) {
    return left_start.is_unique ? Ancestry::kShared : Ancestry::kUnknown;
  }
  return left_start.id.op > right.base || right_start.id.op > left.base ? Ancestry::kForked
                                                                        : Ancestry::kUnknown;
}

}  // namespace vrlog::replica
