#include "replica/history/history_comparer.h"

#include "replica/history/record_checksum.h"
#include "replica/host/hosted_replica.h"
#include "replica/transfer/lost_range.h"

namespace vrlog::replica {
namespace {

// A producer that repeats its last batch in the other history makes only the last batches equal.
constexpr std::int64_t kComparedOffsetCount = 4096;
constexpr std::uint64_t kMaxComparedSize = 4 << 20;

}  // namespace

vsr::RecordStore* HistoryComparer::get_records() const {
  return replica_.get_machine().get_record_store();
}

void HistoryComparer::compare_logs(NodeId peer, Callback on_done) {
  auto on_reply = [this, peer, on_done = std::move(on_done)](
                      const Result<ExchangeLineages::Reply>& reply) mutable {
    if (!reply && reply.error().code != ErrorCode::kUnsupportedVersion) {
      return on_done(tl::make_unexpected(reply.error()));
    }
    const Ancestry ancestry =
        reply ? compare_lineages(replica_.get_lineage(), reply->lineage) : Ancestry::kUnknown;
    if (ancestry != Ancestry::kUnknown || get_records() == nullptr) return on_done(ancestry);
    compare_last_records(peer, replica_.get_protocol().get_applied_end_offset(),
                         std::move(on_done));
  };
  context_.caller.call_replica(peer, replica_.get_group(),
                               ExchangeLineages{context_.options.node_id, replica_.get_lineage()},
                               lifetime_.guard_callback(std::move(on_reply)));
}

void HistoryComparer::compare_last_records(NodeId peer, Offset end, Callback on_done) {
  auto on_reply = [this, peer, end,
                   on_done = std::move(on_done)](const Result<ReadRecords::Reply>& reply) mutable {
    if (!reply) return on_done(tl::make_unexpected(reply.error()));
    end = std::min(end, reply->stored.end);
    const Offset start = std::max(
        {end - kComparedOffsetCount, reply->stored.start, get_records()->get_stored_range().start});
    if (start >= end) return on_done(Ancestry::kUnknown);
    compare_range(
        peer, {end - 1, end},
        [=, this, on_done = std::move(on_done)](Result<Ancestry> last_batch) mutable {
          if (last_batch != Ancestry::kShared) return on_done(std::move(last_batch));
          // Damage on the peer must not keep two replicas from repairing each other.
          compare_range(
              peer, {start, end},
              [on_done = std::move(on_done)](const Result<Ancestry>& result) mutable {
                on_done(result == Ancestry::kForked ? Ancestry::kForked : Ancestry::kShared);
              });
        });
  };
  context_.caller.call_replica(peer, replica_.get_group(), ReadRecords{.start = Offset{INT64_MAX}},
                               lifetime_.guard_callback(std::move(on_reply)));
}

void HistoryComparer::compare_range(NodeId peer, vsr::OffsetRange range, Callback on_done) {
  using Reply = Result<ChecksumRecords::Reply>;
  auto on_reply = [this, range, on_done = std::move(on_done)](const Reply& remote) mutable {
    if (!remote && !is_damage_error(remote.error()))
      return on_done(tl::make_unexpected(remote.error()));
    const Offset end = remote ? std::min(range.end, remote->end) : range.end;
    checksum_records(*get_records(), {.range = {range.start, end}, .max_size = UINT64_MAX},
                     lifetime_.guard_callback(
                         [remote, on_done = std::move(on_done)](const Reply& local) mutable {
                           if (!local) return on_done(Ancestry::kUnknown);
                           if (!remote) return on_done(tl::make_unexpected(remote.error()));
                           on_done(*local == *remote ? Ancestry::kShared : Ancestry::kForked);
                         }));
  };
  context_.caller.call_replica(peer, replica_.get_group(),
                               ChecksumRecords{.range = range, .max_size = kMaxComparedSize},
                               lifetime_.guard_callback(std::move(on_reply)));
}

}  // namespace vrlog::replica
