#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replica/transfer/range_copier.h"
#include "vsr/replica.h"

namespace vrlog::replica {

// Keeps the range files of one replica complete. On the primary it offers each new file to the
// other replicas. On every replica it copies the offered file, and those that the applied state
// names and that are absent or damaged.
class RangeReplicator {
 public:
  RangeReplicator(ReplicaContext& context, const vsr::Replica& protocol, vsr::RangeStore& store);

  // See vsr::StateMachineHost::replicate_range_file.
  void replicate_file(const format::RangeFile& file, vsr::RangeStore::Callback on_done);
  Result<OfferRangeFile::Reply> handle_offer(const OfferRangeFile& offer);
  // Starts copying if a file is missing.
  void review_files();
  // Whether the members have repeatedly failed to supply file.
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

  void poll_peers();
  void send_offer(NodeId node, Peer& peer);
  void finish_replication(Result<> result);
  void copy_next_file();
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
  // The consecutive failed repairs of each missing file.
  std::map<format::RangeFile, std::size_t> failure_counts_;
  bool is_retry_scheduled_ = false;
};

}  // namespace vrlog::replica
