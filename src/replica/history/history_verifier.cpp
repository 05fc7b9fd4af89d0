#include "replica/history/history_verifier.h"

#include "replica/history/record_checksum.h"

namespace vrlog::replica {
namespace {

using Digests = std::vector<vsr::RecordDigest>;

// A producer that repeats its last batch in the other history makes only the last batches equal.
constexpr std::int64_t kComparedOffsetCount = 4096;
constexpr std::uint64_t kMaxComparedSize = 4 << 20;

Offset get_digest_end(const vsr::RecordDigest& digest) { return digest.range.end; }

HistoryVerifier::MemberComparison compare_with_first(const std::vector<NodeId>& nodes,
                                                     const Digests& digests) {
  HistoryVerifier::MemberComparison comparison{Ancestry::kShared, digests.front().range};
  for (std::size_t index = 0; index < digests.size(); ++index) {
    const Ancestry ancestry = HistoryVerifier::compare_digests(digests.front(), digests[index]);
    if (ancestry == Ancestry::kForked) return {ancestry, comparison.range, nodes[index]};
    if (ancestry == Ancestry::kUnknown) comparison.ancestry = ancestry;
  }
  return comparison;
}

}  // namespace

Ancestry HistoryVerifier::compare_digests(const vsr::RecordDigest& left,
                                          const vsr::RecordDigest& right) {
  return left.range == right.range && left.checksum == right.checksum ? Ancestry::kShared
                                                                      : Ancestry::kForked;
}

void HistoryVerifier::read_stored_range(NodeId peer,
                                        Function<void(Result<vsr::OffsetRange>)> on_done) {
  auto on_reply = [on_done = std::move(on_done)](const Result<ReadRecords::Reply>& reply) mutable {
    on_done(reply.map([](const ReadRecords::Reply& value) { return value.stored; }));
  };
  caller_.call_replica(peer, group_, ReadRecords{.start = Offset{INT64_MAX}},
                       lifetime_.guard_callback(std::move(on_reply)));
}

void HistoryVerifier::read_digest(NodeId peer, vsr::OffsetRange range, std::uint64_t max_size,
                                  Function<void(Result<vsr::RecordDigest>)> on_done) {
  auto on_reply =
      [range, on_done = std::move(on_done)](const Result<ChecksumRecords::Reply>& reply) mutable {
        on_done(reply.map(std::bind_front(&make_digest, range.start)));
      };
  caller_.call_replica(peer, group_, ChecksumRecords{range, max_size},
                       lifetime_.guard_callback(std::move(on_reply)));
}

void HistoryVerifier::read_digests(const std::vector<NodeId>& nodes, vsr::OffsetRange range,
                                   std::uint64_t max_size,
                                   Function<void(Result<Digests>)> on_done) {
  auto on_replies = [range, on_done = std::move(on_done)](
                        const Result<std::vector<ChecksumRecords::Reply>>& replies) mutable {
    if (!replies) return on_done(tl::make_unexpected(replies.error()));
    Digests digests;
    for (const ChecksumRecords::Reply& reply : *replies)
      digests.push_back(make_digest(range.start, reply));
    on_done(std::move(digests));
  };
  caller_.call_replicas(nodes, group_, ChecksumRecords{range, max_size},
                        lifetime_.guard_callback(std::move(on_replies)));
}

void HistoryVerifier::read_lineage(NodeId peer, Lineage disclosed,
                                   Function<void(Result<std::optional<Lineage>>)> on_done) {
  auto on_reply = [on_done = std::move(on_done)](Result<ExchangeLineages::Reply> reply) mutable {
    if (reply) return on_done(std::move(reply->lineage));
    if (reply.error().code == ErrorCode::kUnsupportedVersion) return on_done(std::nullopt);
    on_done(tl::make_unexpected(reply.error()));
  };
  caller_.call_replica(peer, group_, ExchangeLineages{caller_.get_node_id(), std::move(disclosed)},
                       lifetime_.guard_callback(std::move(on_reply)));
}

void HistoryVerifier::list_range_files(
    NodeId peer, Function<void(Result<std::vector<format::RangeFile>>)> on_done) {
  auto on_reply = [on_done = std::move(on_done)](Result<ListRangeFiles::Reply> reply) mutable {
    if (!reply && reply.error().code == ErrorCode::kUnsupportedVersion) return on_done({});
    on_done(
        std::move(reply).map([](ListRangeFiles::Reply value) { return std::move(value.files); }));
  };
  caller_.call_replica(peer, group_, ListRangeFiles{},
                       lifetime_.guard_callback(std::move(on_reply)));
}

void HistoryVerifier::verify_range_file(const std::vector<NodeId>& nodes,
                                        const format::RangeFile& file,
                                        Function<void(Result<>)> on_done) {
  auto on_replies = [on_done = std::move(on_done)](
                        const Result<std::vector<VerifyRangeFile::Reply>>& replies) mutable {
    on_done(replies.map([](const auto& /*values*/) {}));
  };
  caller_.call_replicas(nodes, group_, VerifyRangeFile{file},
                        lifetime_.guard_callback(std::move(on_replies)));
}

void HistoryVerifier::compare_digest(NodeId peer, const vsr::RecordDigest& digest,
                                     Callback on_done) {
  read_digest(
      peer, digest.range, UINT64_MAX,
      [digest, on_done = std::move(on_done)](const Result<vsr::RecordDigest>& remote) mutable {
        on_done(remote.map(std::bind_front(&compare_digests, digest)));
      });
}

void HistoryVerifier::compare_members(std::vector<NodeId> nodes, vsr::OffsetRange range,
                                      std::uint64_t max_size,
                                      Function<void(Result<MemberComparison>)> on_done) {
  auto on_digests = [=, this,
                     on_done = std::move(on_done)](const Result<Digests>& digests) mutable {
    if (!digests) return on_done(tl::make_unexpected(digests.error()));
    // A member stops after the read that exceeds max_size, and damage can shorten its reads.
    const auto [shortest, longest] = std::ranges::minmax(*digests, {}, &get_digest_end);
    if (shortest.range == longest.range) return on_done(compare_with_first(nodes, *digests));
    read_digests(nodes, shortest.range, UINT64_MAX,
                 [nodes, on_done = std::move(on_done)](const Result<Digests>& aligned) mutable {
                   on_done(aligned.map(std::bind_front(&compare_with_first, nodes)));
                 });
  };
  read_digests(nodes, range, max_size, std::move(on_digests));
}

void HistoryVerifier::compare_lineage(const HistorySource& source, NodeId peer,
                                      Function<void(Result<LineageComparison>)> on_done) {
  read_lineage(peer, source.get_disclosed_lineage(),
               [&source, on_done = std::move(on_done)](
                   const Result<std::optional<Lineage>>& lineage) mutable {
                 if (!lineage) return on_done(tl::make_unexpected(lineage.error()));
                 if (!*lineage) return on_done(LineageComparison{});
                 on_done(LineageComparison{source.compare_lineage(**lineage), (*lineage)->head});
               });
}

void HistoryVerifier::compare_logs(const HistorySource& source, NodeId peer, Callback on_done) {
  compare_lineage(source, peer,
                  [this, &source, peer, on_done = std::move(on_done)](
                      const Result<LineageComparison>& lineages) mutable {
                    if (!lineages) return on_done(tl::make_unexpected(lineages.error()));
                    const std::optional<vsr::OffsetRange> records = source.find_record_range();
                    if (lineages->ancestry != Ancestry::kUnknown || !records)
                      return on_done(lineages->ancestry);
                    compare_last_records(source, peer, records->end, std::move(on_done));
                  });
}

void HistoryVerifier::compare_last_records(const HistorySource& source, NodeId peer, Offset end,
                                           Callback on_done) {
  auto on_range = [this, &source, peer, end,
                   on_done = std::move(on_done)](const Result<vsr::OffsetRange>& remote) mutable {
    if (!remote) return on_done(tl::make_unexpected(remote.error()));
    end = std::min(end, remote->end);
    const Offset start = std::max(
        {end - kComparedOffsetCount, remote->start, source.find_record_range().value().start});
    if (start >= end) return on_done(Ancestry::kUnknown);
    compare_range(
        source, peer, {end - 1, end},
        [=, this, &source, on_done = std::move(on_done)](Result<Ancestry> last_batch) mutable {
          if (last_batch != Ancestry::kShared) return on_done(std::move(last_batch));
          // Damage on the peer must not keep two replicas from repairing each other.
          compare_range(
              source, peer, {start, end},
              [on_done = std::move(on_done)](const Result<Ancestry>& result) mutable {
                on_done(result == Ancestry::kForked ? Ancestry::kForked : Ancestry::kShared);
              });
        });
  };
  read_stored_range(peer, std::move(on_range));
}

void HistoryVerifier::compare_range(const HistorySource& source, NodeId peer,
                                    vsr::OffsetRange range, Callback on_done) {
  using Digest = Result<vsr::RecordDigest>;
  auto on_remote = [this, &source, range,
                    on_done = std::move(on_done)](const Digest& remote) mutable {
    if (!remote && remote.error().cause != ErrorCause::kDamagedRecords)
      return on_done(tl::make_unexpected(remote.error()));
    const Offset end = remote ? std::min(range.end, remote->range.end) : range.end;
    auto on_local = [remote, on_done = std::move(on_done)](const Digest& local) mutable {
      if (!local) return on_done(Ancestry::kUnknown);
      on_done(remote.map(std::bind_front(&compare_digests, *local)));
    };
    source.digest_records({range.start, end}, lifetime_.guard_callback(std::move(on_local)));
  };
  read_digest(peer, range, kMaxComparedSize, std::move(on_remote));
}

}  // namespace vrlog::replica
