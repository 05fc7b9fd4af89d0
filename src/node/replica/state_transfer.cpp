#include "node/replica/state_transfer.h"

#include "base/log.h"

namespace vrlog::node {

StateTransfer::StateTransfer(ReplicaContext& context, GroupId group, NodeId donor,
                             vsr::RecordStore* records, Duration start_delay,
                             Function<bool(Offset)> reserve_offsets, Callback on_done)
    : context_(context),
      group_(group),
      donor_(donor),
      records_(records),
      reserve_offsets_(std::move(reserve_offsets)),
      on_done_(std::move(on_done)) {
  log_info("event=state_transfer_started group={} donor={}", group, donor);
  if (records == nullptr) {
    read_snapshot();
  } else {
    timer_ = context.loop.create_timer([this] { read_chunk(); });
    timer_->start_timer(start_delay);
  }
}

template <typename Value, typename Step>
Function<void(Result<Value>)> StateTransfer::make_step(Step step) {
  return lifetime_.guard_callback([this, step](Result<Value> result) {
    if (!result) {
      finish_transfer(tl::make_unexpected(result.error()));
    } else if constexpr (std::is_void_v<Value>) {
      step();
    } else {
      step(*std::move(result));
    }
  });
}

void StateTransfer::read_chunk() {
  permit_.reset();
  const auto on_acquired = [this](TransferLimiter::Permit permit) {
    permit_ = std::move(permit);
    const ReadRecords arguments{
        .start = records_->get_stored_range().end,
        .max_size = static_cast<std::uint32_t>(context_.options.transfer_chunk_size)};
    context_.caller.call_replica(donor_, group_, arguments,
                                 make_step<ReadRecords::Reply>([this](ReadRecords::Reply reply) {
                                   import_chunk(std::move(reply));
                                 }));
  };
  context_.limiter.acquire_permit(lifetime_.guard_callback(on_acquired), remaining_chunk_count_);
}

void StateTransfer::import_chunk(ReadRecords::Reply reply) {
  const vsr::OffsetRange range = reply.chunk.range;
  if (!snapshot_) records_->discard_records(reply.stored.start);
  const Offset stored_end = records_->get_stored_range().end;
  if (snapshot_ && (range.start > stored_end || range.end <= stored_end)) {
    finish_transfer(
        make_error(ErrorCode::kNotFound, "node {} no longer stores offset={}", donor_, stored_end));
    return;
  }
  if (range.end <= stored_end) {
    read_snapshot();
    return;
  }
  if (!reserve_offsets_(std::max(range.end, reply.stored.end))) {
    timer_ = context_.loop.create_timer([this, reply] { import_chunk(reply); });
    timer_->start_timer(2ms);
    return;
  }
  const std::size_t size = reply.chunk.bytes.size();
  context_.statistics.transferred_bytes += size;
  throttled_end_ = throttled_end_.value_or(reply.stored.end);
  if (range.start < *throttled_end_) context_.limiter.charge_bytes(size);
  remaining_chunk_count_ = (reply.stored.end - range.end) / (range.end - stored_end);
  const bool is_last = range.end >= reply.stored.end;
  records_->import_chunk(std::move(reply.chunk), make_step<void>([this, is_last] {
                           if (snapshot_) {
                             continue_after_snapshot();
                           } else if (is_last) {
                             read_snapshot();
                           } else {
                             read_chunk();
                           }
                         }));
}

void StateTransfer::read_snapshot() {
  permit_.reset();
  context_.caller.call_replica(donor_, group_, ReadSnapshot{},
                               make_step<ReplicaSnapshot>([this](ReplicaSnapshot snapshot) {
                                 snapshot_ = std::move(snapshot);
                                 continue_after_snapshot();
                               }));
}

void StateTransfer::continue_after_snapshot() {
  if (records_ != nullptr && records_->get_stored_range().end < snapshot_->end_offset) {
    read_chunk();
  } else {
    finish_transfer(*std::move(snapshot_));
  }
}

void StateTransfer::finish_transfer(Result<ReplicaSnapshot> result) {
  permit_.reset();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace vrlog::node
