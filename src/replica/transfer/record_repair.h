#pragma once

#include <map>
#include <set>

#include "base/lifetime.h"
#include "replica/history/fork_monitor.h"
#include "replica/transfer/range_replicator.h"
#include "vsr/replica.h"

namespace vrlog::replica {

// Replaces a replica's damaged records with copies from the other members, which it tries in turn.
// If none supplies them, it tries the parity of the replica's own segment, then a combination of
// the members' damaged bytes, and then goes on to the next damaged range.
class RecordRepair {
 public:
  RecordRepair(ReplicaContext& context, const vsr::Replica& protocol, vsr::RecordStore& records,
               ForkMonitor& fork_monitor);

  // Starts repairing if the store reports damage, and stops if it reports none.
  void review_damage();
  bool is_running() const { return lifetime_ || records_.has_damage(); }
  // Returns the start of the first damage that the other members have failed to supply.
  std::optional<Offset> find_first_lost_offset() const;
  // The first call creates it.
  RangeReplicator& get_range_replicator();

 private:
  bool is_range_lost(vsr::OffsetRange damage) const;
  bool has_repairable_damage() const;
  void report_damage();
  void stop_repair();
  void request_chunk();
  // Returns the first damaged range from search_start_ on, or else the first of all.
  std::optional<vsr::OffsetRange> select_range();
  void read_chunk();
  void verify_donor(NodeId donor);
  // Turns a success that has left start damaged into a failure, so that the round continues. Below
  // the block layout, that is the result of a repair behind earlier damage in the same file.
  Result<> check_progress(Offset start, const Result<>& result) const;
  void finish_chunk(const Result<>& result);
  void repair_from_parity();
  // Adds the damaged bytes of each of members to copies, and repairs damage with them.
  void collect_damaged_copies(vsr::OffsetRange damage, std::vector<format::Member> members,
                              std::vector<Buffer> copies);
  void finish_range(vsr::OffsetRange damage, const Result<>& attempt);

  ReplicaContext& context_;
  const vsr::Replica& protocol_;
  vsr::RecordStore& records_;
  ForkMonitor& fork_monitor_;
  std::unique_ptr<RangeReplicator> range_replicator_;
  // The member whose history this repair has verified, until a call to it fails.
  NodeId verified_donor_;
  // The verified members that have reported damage for the current range.
  std::set<NodeId> damaged_donors_;
  // Those that have reported damage for it, or do not store it.
  std::set<NodeId> exhausted_donors_;
  // The start of each range that all other members have failed to supply, by its end. It is still
  // retried, but nothing waits for it.
  std::map<Offset, Offset> unrepairable_ranges_;
  std::optional<bool> reported_needs_repair_;
  // This round has failed to repair the damaged ranges below this offset.
  Offset search_start_;
  std::size_t member_index_ = 0;
  std::size_t failure_count_ = 0;
  std::size_t round_number_ = 1;
  bool has_caught_up_ = false;
  TransferLimiter::Permit permit_;
  std::unique_ptr<io::Timer> retry_timer_;
  // Guards the callbacks of the running repair.
  std::optional<Lifetime> lifetime_;
};

}  // namespace vrlog::replica
