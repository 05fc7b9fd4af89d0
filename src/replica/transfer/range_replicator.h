#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replica/transfer/range_copier.h"
#include "vsr/replica.h"

namespace vrlog::replica {

// Keeps the range files of one replica complete. On the primary it offers each new file to the
// other replicas. On every replica it copies the offered file, and those that the applied state
// names and that are absent or damaged. If no member supplies one, it rebuilds it from the records
// that the file has replaced.
class RangeReplicator {
 public:
  RangeReplicator(ReplicaContext& context, const vsr::Replica& protocol, vsr::RangeStore& store);

  // See vsr::StateMachineHost::replicate_range_file.
  void replicate_file(const format::RangeFile& file, vsr::RangeStore::Callback on_done);
  Result<OfferRangeFile::Reply> handle_offer(const OfferRangeFile& offer);
  // Starts copying if a file is missing.
  void review_files();
  // Whether every member has repeatedly answered that it cannot read file.
  bool is_file_lost(const format::RangeFile& file) const;
  // Whether a file is missing that another member may still supply.
  bool has_repairable_damage() const;

 private:
  enum class PeerState : std::uint8_t { kCopying, kFailed, kStored };
  struct Peer {
    PeerState state = PeerState::kCopying;
    bool is_call_pending = false;
  };
  struct Replication {
    format::RangeFile file;
    vsr::RangeStore::Callback on_done;
    std::map<std::pair<NodeId, Incarnation>, Peer> peers;
    // The last time at which a majority stored the file or was copying it.
    MonotonicTime progress_time;
    std::optional<MonotonicTime> majority_time;
    Lifetime lifetime;
  };
  struct Repair {
    std::size_t attempt_count = 0;
    // Excludes the attempts that lacked space.
    std::size_t failure_count = 0;
    // The failures in which most members have reported damage, and a rebuild was possible.
    std::size_t rebuild_request_count = 0;
    // The failures in which every member has reported damage.
    std::size_t exhausted_count = 0;
  };

  void poll_peers();
  void send_offer(NodeId node, Peer& peer);
  void finish_replication(Result<> result);
  void copy_next_file();
  void handle_copy_result(const format::RangeFile& file, std::size_t donor_count,
                          const Result<>& result);
  void handle_repair_result(const format::RangeFile& file, const Result<>& result);

  ReplicaContext& context_;
  const vsr::Replica& protocol_;
  vsr::RangeStore& store_;
  GroupId group_;
  RangeCopier copier_;
  std::unique_ptr<io::Timer> poll_timer_;
  std::unique_ptr<io::Timer> retry_timer_;
  std::unique_ptr<Replication> replication_;
  // The last offer, until its copy starts, and the error of its copy, until it is reported.
  std::optional<OfferRangeFile> offer_;
  std::optional<std::pair<format::RangeFile, Error>> offer_error_;
  std::optional<format::RangeFile> copied_file_;
  // Those of the missing files.
  std::map<format::RangeFile, Repair> repairs_;
  bool is_retry_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
