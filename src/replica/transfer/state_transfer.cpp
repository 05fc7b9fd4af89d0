#include "replica/transfer/state_transfer.h"

#include "base/log.h"
#include "replica/host/hosted_replica.h"

namespace vrlog::replica {

StateTransfer::StateTransfer(ReplicaContext& context, HostedReplica& replica, NodeId donor,
                             Duration start_delay, Function<bool(Offset)> reserve_offsets,
                             Callback on_done)
    : context_(context),
      replica_(replica),
      group_(replica.get_group()),
      donor_(donor),
      records_(replica.get_machine().get_record_store()),
      reserve_offsets_(std::move(reserve_offsets)),
      timer_(context.loop.create_timer([this] { verify_donor(); })),
      on_done_(std::move(on_done)) {
  log_info("event=state_transfer_started group={} donor={}", group_, donor);
  timer_->start_timer(records_ == nullptr ? Duration::zero() : start_delay);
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

void StateTransfer::verify_donor() {
  has_started_ = true;
  replica_.get_fork_monitor().verify_peer(donor_, make_step<void>([this] {
                                            if (records_ == nullptr) return read_snapshot();
                                            read_chunk();
                                          }));
}

void StateTransfer::verify_stored_records(Offset donor_end) {
  const Offset end = std::min(records_->get_stored_range().end, donor_end);
  const auto on_compared = [this, end, donor_end](Ancestry ancestry) {
    const bool is_applied = end <= replica_.get_protocol().get_applied_end_offset();
    if (ancestry == Ancestry::kForked && is_applied) {
      replica_.get_fork_monitor().report_different_records(donor_, end);
      return finish_transfer(make_error(ErrorCode::kFailedPrecondition,
                                        "node {} has other records below offset={}", donor_, end));
    }
    records_->discard_unapplied_records(ancestry == Ancestry::kShared ? end : Offset{});
    if (ancestry == Ancestry::kForked) return verify_stored_records(donor_end);
    read_chunk();
  };
  replica_.get_fork_monitor().compare_last_records(donor_, end, make_step<Ancestry>(on_compared));
}

// A member that catches up, and the learner that refills one, restore the group's redundancy.
TransferLimiter& StateTransfer::select_limiter() const {
  const bool is_move =
      replica_.get_protocol().get_membership().find_member(context_.options.node_id) == nullptr;
  return is_move && context_.rebalance_limiter != nullptr && !context_.is_urgent_move(group_)
             ? *context_.rebalance_limiter
             : context_.limiter;
}

void StateTransfer::read_chunk() {
  permit_.reset();
  const auto on_acquired = [this](TransferLimiter::Permit permit) {
    permit_ = std::move(permit);
    const ReadRecords arguments{
        .start = records_->get_stored_range().end,
        .max_size = static_cast<std::uint32_t>(context_.options.transfer_chunk_size)};
    // The transfer never skips damaged records, even if every running member reports them: the
    // member that it replaces may have an intact copy on an absent disk.
    context_.caller.call_replica(donor_, group_, arguments,
                                 make_step<ReadRecords::Reply>([this](ReadRecords::Reply reply) {
                                   import_chunk(std::move(reply));
                                 }));
  };
  // The donor keeps the entries that follow its snapshot only for a few seconds.
  select_limiter().acquire_permit(lifetime_.guard_callback(on_acquired),
                                  snapshot_ ? -1 : remaining_chunk_count_);
}

void StateTransfer::import_chunk(ReadRecords::Reply reply) {
  const vsr::OffsetRange stored = records_->get_stored_range();
  if (!std::exchange(are_stored_records_verified_, true) && stored.start < stored.end) {
    return verify_stored_records(reply.stored.end);
  }
  // The records below the donor's start may be compacted, so its files must replace them first.
  if (!snapshot_ && reply.stored.start > range_end_) {
    range_end_ = reply.stored.start;
    return copy_range_files([this, reply] { import_chunk(reply); });
  }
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
  if (range.start < *throttled_end_) select_limiter().charge_bytes(size);
  remaining_chunk_count_ = (reply.stored.end - range.end) / (range.end - stored_end);
  const bool is_last = range.end >= reply.stored.end;
  is_importing_ = true;
  records_->import_chunk(std::move(reply.chunk), make_step<void>([this, is_last] {
                           is_importing_ = false;
                           replica_.schedule_advance();
                           if (snapshot_) {
                             continue_after_snapshot();
                           } else if (is_last) {
                             read_snapshot();
                           } else {
                             checkpoint_applied_state();
                             read_chunk();
                           }
                         }));
}

void StateTransfer::copy_range_files(const std::function<void()>& step) {
  permit_.reset();
  range_transfer_.emplace(context_, select_limiter(), replica_.get_protocol(), *records_, donor_);
  range_transfer_->copy_files(range_end_, make_step<void>(step));
}

// A boot that replays an entry, or restores carried records, discards all records behind them.
void StateTransfer::checkpoint_applied_state() {
  if (std::exchange(is_checkpoint_requested_, true)) return;
  if (context_.store.has_carried_records(group_))
    return replica_.get_checkpointer().rewrite_checkpoint();
  replica_.get_checkpointer().request_checkpoint();
}

void StateTransfer::read_snapshot(std::uint64_t snapshot_id) {
  permit_.reset();
  const ReadSnapshotPart arguments{
      .snapshot_id = snapshot_id,
      .position = machine_state_.size(),
      .max_size = static_cast<std::uint32_t>(context_.options.transfer_chunk_size)};
  context_.caller.call_replica(
      donor_, group_, arguments,
      lifetime_.guard_callback(std::bind_front(&StateTransfer::add_snapshot_part, this)));
}

void StateTransfer::add_snapshot_part(Result<ReadSnapshotPart::Reply> reply) {
  auto accept_snapshot = make_step<ReplicaSnapshot>([this](ReplicaSnapshot snapshot) {
    snapshot_ = std::move(snapshot);
    // A replica that votes without these files would count toward a majority that lacks them.
    if (records_ == nullptr ||
        !has_feature(snapshot_->protocol_state.format_version, Feature::kCompaction))
      return continue_after_snapshot();
    copy_range_files([this] { continue_after_snapshot(); });
  });
  if (!reply && reply.error().code == ErrorCode::kUnsupportedVersion) {
    return context_.caller.call_replica(donor_, group_, ReadSnapshot{}, std::move(accept_snapshot));
  }
  if (!reply) return accept_snapshot(tl::make_unexpected(reply.error()));
  machine_state_.reserve(std::min<std::uint64_t>(reply->total_size, UINT32_MAX));
  machine_state_.append(reply->snapshot.machine_state);
  if (machine_state_.size() < reply->total_size) return read_snapshot(reply->snapshot_id);
  reply->snapshot.machine_state = machine_state_.finish();
  accept_snapshot(std::move(reply->snapshot));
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
  context_.loop.defer_task(lifetime_.guard_callback(
      [on_done = std::move(on_done_), result = std::move(result)]() mutable {
        on_done(std::move(result));
      }));
}

}  // namespace vrlog::replica
