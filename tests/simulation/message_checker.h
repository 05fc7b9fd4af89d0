#pragma once

#include "environment/fabric.h"
#include "log_checker.h"
#include "vsr/messages.h"

namespace vrlog::simulation {

struct Sender {
  NodeId node;
  // Counts the node's boots.
  std::uint32_t boot_number = 0;
  // Counts the times that its disk was replaced by an older image.
  std::uint32_t restore_count = 0;

  bool operator==(const Sender&) const = default;
};

// Checks each protocol message, as it leaves its process, against what the sender has on disk and
// what it sent before its last restart.
class MessageChecker {
 public:
  // has_rollbacks allows a disk to lose writes without any sign of it.
  MessageChecker(LogChecker& logs, bool has_rollbacks)
      : logs_(logs), has_rollbacks_(has_rollbacks) {}

  void observe_transmission(Sender sender, const environment::Transmission& transmission);

 private:
  struct Promises {
    Sender sender;
    format::EpochView view_before_boot;
    format::EpochView highest_view;
    std::pair<format::EpochView, format::EntryId> acknowledged;
  };

  void check_frame(Sender sender, const format::Frame& frame);
  void check_message(Sender sender, const vsr::Heartbeat& heartbeat);
  void check_message(Sender sender, const vsr::Prepare& prepare);
  void check_message(Sender sender, const vsr::PrepareOk& prepare_ok);
  void check_vote(Sender sender, const vsr::Heartbeat& heartbeat, const vsr::DoViewChange& vote);
  // Returns the sender's durable state, or null for a learner or a replaced incarnation.
  const format::DurableState* check_action(Sender sender, GroupId group, Incarnation incarnation,
                                           format::EpochView view);

  LogChecker& logs_;
  bool has_rollbacks_;
  // The incomplete frame of each direction of each connection.
  std::map<std::pair<std::uint64_t, bool>, std::vector<std::uint8_t>> pending_bytes_;
  std::map<std::pair<GroupId, format::Member>, Promises> promises_;
  std::map<std::pair<GroupId, format::EpochView>, Sender> primaries_;
};

}  // namespace vrlog::simulation
