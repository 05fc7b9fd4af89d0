#pragma once

#include <string>
#include <vector>

#include "format/entry.h"
#include "format/failure_codes.h"
#include "format/membership.h"

// What a Replica reports to its host.
namespace vrlog::vsr {

enum class Role : std::uint8_t {
  kPrimary,
  kBackup,
  // A member that does not hold the log of its view yet.
  kViewChange,
  // A member that may have forgotten what it acknowledged or promised.
  kRecovering,
  // It follows the log and counts toward no majority. A removed member becomes one.
  kLearner,
};
BOOST_DESCRIBE_ENUM(Role, kPrimary, kBackup, kViewChange, kRecovering, kLearner)

struct ReplicaStatus {
  Role role = Role::kViewChange;
  format::EpochView view;
  format::EpochView log_view;
  Op head;
  Op commit;
  Op applied;
  bool has_holes = false;
  // Why the replica is not in normal operation, or an empty string.
  std::string wait_reason;
  ReplicaProblem problem = ReplicaProblem::kOther;
  // The members that wait_reason names.
  std::vector<NodeId> awaited_nodes;
  // The reachable members whose proof of freshness would end the wait for awaited_nodes.
  std::vector<NodeId> unproven_nodes;
  // This replica is among them. Replica::confirm_freshness lets it count toward a majority.
  bool awaits_freshness = false;
};

// The primary's knowledge of one member or learner.
struct ReplicaProgress {
  format::Member identity;
  // It is a member of the current epoch.
  bool is_voting = false;
  bool is_reachable = false;
  // It receives each new entry, and acknowledges within half of the failure timeout.
  bool is_caught_up = false;
  bool is_willing_to_lead = false;
  Op acknowledged;
};

// The other members' digests at the op of this replica's last one.
struct DigestComparison {
  Op op;
  std::vector<NodeId> matching_nodes;
  std::vector<NodeId> mismatching_nodes;
  std::vector<NodeId> pending_nodes;
};

struct ReplicaStatistics {
  std::uint64_t proposed_entry_count = 0;
  std::uint64_t committed_entry_count = 0;
  std::uint64_t fetched_entry_count = 0;
  std::uint64_t truncated_entry_count = 0;
  std::uint64_t state_write_count = 0;
  std::uint64_t offset_reservation_count = 0;
  std::uint64_t view_change_count = 0;
  std::uint64_t handover_count = 0;
  std::uint64_t reconfiguration_count = 0;
  std::uint64_t checksum_mismatch_count = 0;
};

}  // namespace vrlog::vsr
