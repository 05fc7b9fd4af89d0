#pragma once

#include "base/lifetime.h"
#include "replica/history/history_source.h"
#include "replica/transfer/replica_caller.h"

namespace vrlog::replica {

// Compares the histories of one group's copies, and changes nothing. It is the only caller of
// ChecksumRecords and ExchangeLineages. An error means that a peer did not answer.
//
// No callback runs inside the call that takes it, or after the verifier is destroyed. A source must
// outlive the verifier.
class HistoryVerifier {
 public:
  using Callback = Function<void(Result<Ancestry>)>;

  struct LineageComparison {
    Ancestry ancestry = Ancestry::kUnknown;
    // The last committed entry of the peer, or nullopt if its release has no lineages.
    std::optional<format::EntryId> peer_head;
  };

  struct MemberComparison {
    Ancestry ancestry = Ancestry::kUnknown;
    // The offsets that the first member has read.
    vsr::OffsetRange range;
    // With kForked, a member whose records differ from those of the first.
    NodeId forked_node;
  };

  HistoryVerifier(ReplicaCaller& caller, GroupId group) : caller_(caller), group_(group) {}

  // The one rule for whether two copies store equal records. Both digests start at one offset.
  static Ancestry compare_digests(const vsr::RecordDigest& left, const vsr::RecordDigest& right);

  // Returns the applied records that peer stores.
  void read_stored_range(NodeId peer, Function<void(Result<vsr::OffsetRange>)> on_done);
  // Makes peer read about max_size bytes of range from its device.
  void read_digest(NodeId peer, vsr::OffsetRange range, std::uint64_t max_size,
                   Function<void(Result<vsr::RecordDigest>)> on_done);
  // Returns the lineage of peer, or nullopt if its release has none. See
  // HistorySource::get_disclosed_lineage for disclosed.
  void read_lineage(NodeId peer, Lineage disclosed,
                    Function<void(Result<std::optional<Lineage>>)> on_done);

  // Returns the range files that the applied state of peer names. A release without compaction has
  // none.
  void list_range_files(NodeId peer,
                        Function<void(Result<std::vector<format::RangeFile>>)> on_done);
  // Makes each of nodes verify file. Replicas never compare compacted records with each other: the
  // state digest covers the checksum of each file, so two revisions cannot look like a fork.
  void verify_range_file(const std::vector<NodeId>& nodes, const format::RangeFile& file,
                         Function<void(Result<>)> on_done);

  // Compares the records that digest describes with those of peer.
  void compare_digest(NodeId peer, const vsr::RecordDigest& digest, Callback on_done);
  // Compares about max_size bytes of range between nodes, of which there is at least one.
  void compare_members(std::vector<NodeId> nodes, vsr::OffsetRange range, std::uint64_t max_size,
                       Function<void(Result<MemberComparison>)> on_done);

  // Compares only the lineages.
  void compare_lineage(const HistorySource& source, NodeId peer,
                       Function<void(Result<LineageComparison>)> on_done);
  // Compares the lineages, and the last common records if those prove nothing.
  void compare_logs(const HistorySource& source, NodeId peer, Callback on_done);
  // Compares the last records below end that both store.
  void compare_last_records(const HistorySource& source, NodeId peer, Offset end, Callback on_done);
  // Compares the first megabytes of range. The result is kUnknown if source cannot read them.
  void compare_range(const HistorySource& source, NodeId peer, vsr::OffsetRange range,
                     Callback on_done);

 private:
  void read_digests(const std::vector<NodeId>& nodes, vsr::OffsetRange range,
                    std::uint64_t max_size,
                    Function<void(Result<std::vector<vsr::RecordDigest>>)> on_done);

  ReplicaCaller& caller_;
  GroupId group_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
