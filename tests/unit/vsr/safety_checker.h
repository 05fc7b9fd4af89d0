#pragma once

#include <map>
#include <set>

#include "disk_image.h"
#include "vsr/messages.h"

namespace vrlog::vsr {

// Checks every effect of every replica against the disks, and throws std::logic_error at the first
// violation. It uses no state of the replicas themselves.
class SafetyChecker {
 public:
  explicit SafetyChecker(format::Membership founders) : membership_(std::move(founders)) {}

  void check_frame(const DiskImage& disk, std::uint64_t boot_id, const format::Frame& frame);
  static void check_entry_write(const DiskImage& disk, const format::Entry& entry);
  static void check_state_write(const DiskImage& disk, const format::DurableState& state);
  void check_applied_entry(NodeId node, const format::Entry& entry);
  void check_fork(NodeId node, Fork fork) const;

  // Only node keeps the committed entries after shared_op. The others may commit different ones.
  void expect_fork(NodeId node, Op shared_op) {
    forked_node_ = node;
    committed_.resize(shared_op.value);
  }

  bool share_history(NodeId node, NodeId peer) const {
    return node != forked_node_ && peer != forked_node_;
  }

  void record_durable_entry(format::Member member, format::EntryId id) {
    holders_[id].insert(member);
  }
  // A restored disk cannot know its last vote. It still must not lead any view twice.
  void forget_acted_view(format::Member member) { acted_views_.erase(member); }

  Op get_commit() const { return Op{committed_.size()}; }
  bool is_committed(format::EntryId id) const {
    return id.op <= get_commit() && committed_.at(id.op.value - 1) == id.checksum;
  }

 private:
  void check_action(const DiskImage& disk, format::EpochView view);
  void check_leadership(const DiskImage& disk, std::uint64_t boot_id, format::EpochView view);
  void check_acknowledgement(const DiskImage& disk, format::EpochView view, format::EntryId head);

  // The state after the last committed entry.
  std::vector<Checksum> committed_;
  format::Membership membership_;
  FormatVersion format_version_ = format::kFormat1;

  NodeId forked_node_;
  std::map<format::EntryId, std::set<format::Member>> holders_;
  std::map<format::Member, format::EpochView> acted_views_;
  std::map<format::EpochView, std::uint64_t> leader_boot_ids_;
};

}  // namespace vrlog::vsr
