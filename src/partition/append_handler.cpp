#include "partition/append_handler.h"

#include "base/log.h"
#include "base/probe.h"
#include "format/entry_limits.h"
#include "partition/initial_epoch.h"
#include "partition/retention.h"

namespace vrlog::partition {
namespace {

// Only an entry of one batch is larger.
constexpr std::size_t kMaxEntrySize = std::size_t{1} << 20U;
// Replaces kSequenceGapTimeoutMs for a producer whose earlier batches were probably acknowledged.
// sarama gives up after 300 ms.
constexpr std::int64_t kResumptionTimeoutMs = 250;
// The log time until which the producers of a deleted topic are expected in its successor.
constexpr LogTime kSuccessionEndTime{3'600'000};

}  // namespace

void AppendHandler::PendingReplies::operator()(vsr::Outcome outcome) {
  for (Recipient& recipient : recipients) {
    recipient.on_reply(outcome == vsr::Outcome::kCompleted
                           ? vsr::Reply{.append_result = recipient.result}
                           : vsr::Reply{.outcome = outcome});
  }
}

void AppendHandler::start_leading() {
  const LogState& log = context_.state.log;
  const RetentionSpan last_span = log.spans.empty() ? RetentionSpan{} : log.spans.back();
  next_offset_ = log.end_offset;
  segment_size_ = last_span.size;
  segment_first_time_ = last_span.first_time;
  leader_epoch_ = log.get_leader_epoch();
  order_.start_leading();
  raise_leader_epoch();
}

LeaderEpoch AppendHandler::get_min_leader_epoch() const {
  return std::max(context_.config.min_leader_epoch, context_.host.get_min_leader_epoch());
}

bool AppendHandler::needs_higher_epoch() const {
  return leader_epoch_ < get_min_leader_epoch() &&
         context_.host.get_format_version() >= RaiseEpochCommand::kFirstVersion;
}

void AppendHandler::raise_leader_epoch() {
  vsr::StateMachineHost& host = context_.host;
  if (!needs_higher_epoch() || !entry_.empty() || !host.can_propose()) return;
  leader_epoch_ = get_min_leader_epoch();
  // The other topic may have accepted the batches that this one refused while it was deleted.
  if (context_.config.has_shared_name) context_.state.producers.discard_refusals();
  host.propose_command(
      format::encode_value(Command(RaiseEpochCommand{leader_epoch_}), host.get_format_version()), 0,
      [](vsr::Outcome) {});
}

void AppendHandler::stop_leading() {
  context_.state.producers.discard_proposals();
  accepted_gap_end_ = {};
  entry_ = {};
  order_.take_entry_origins();
  std::exchange(replies_, {})(vsr::Outcome::kNotExecuted);
  for (DeferredAppend& append : std::exchange(deferred_, {})) append.responder.send_not_executed();
  duplicates_.stop_leading();
}

void AppendHandler::handle_append(const vsr::Request& request, Responder responder) {
  using Verdict = ProducerTable::Verdict;
  // The sender's metadata can be ahead of a finalize, or behind a revert.
  if (request.body.size() > format::get_max_batch_size(context_.host.get_format_version()) ||
      is_duplicate_lookup(request)) [[unlikely]]
    return handle_oversized_batch(request.body, std::move(responder));
  if (context_.config.is_mirror_target || is_mirrored(request.body)) [[unlikely]]
    return handle_mirrored_append(request, std::move(responder));
  const BatchView batch(request.body);
  if (!storage::starts_with_batch(request.body) || batch.get_size() != request.body.size() ||
      std::cmp_not_equal(batch.get_offset_count(), request.offset_count)) {
    return responder.send_reply(AppendReply{.status = Status::kInvalidRequest});
  }
  if (context_.host.is_sealed()) return handle_sealed_append(request.body, std::move(responder));
  switch (admit_batch(batch)) {
    case Verdict::kAppend:
      if (request.origin && !order_.admit_batch(*request.origin, next_offset_))
        return responder.send_reply(AppendReply{.status = Status::kOutOfOrderSequence});
      accept_batch(batch, std::move(responder));
      if (request.origin) order_.record_batch(*request.origin, next_offset_, entry_log_time_);
      return;
    case Verdict::kDuplicate:
      return resolve_append({request.body, std::move(responder)});
    case Verdict::kTableFull:
      log_full_table();
      [[fallthrough]];
    case Verdict::kUnknownProducer:
    case Verdict::kRefuse:
      return refuse_batch(batch, responder);
    case Verdict::kDefer:
      hit_probe<"partition.batch_deferred">();
      deferred_.push_back({request.body, std::move(responder)});
  }
}

void AppendHandler::handle_oversized_batch(Bytes batch, Responder responder) {
  if (!has_idempotent_header(batch) || context_.host.is_sealed())
    return responder.send_reply(AppendReply{.status = Status::kMessageTooLarge});
  deferred_.push_back(
      {Buffer::copy_from(batch.first(storage::kBatchHeaderSize)), std::move(responder), true});
}

// Neither answer may claim more than is known: a salvage may or may not have copied a stored batch.
void AppendHandler::handle_sealed_append(const Buffer& bytes, Responder responder) {
  const BatchView batch(bytes);
  const ProducerTable& producers = context_.state.producers;
  if (!batch.is_idempotent() || !producers.may_have_stored(batch) ||
      duplicates_.take_mismatch(batch))
    return refuse_batch(batch, responder);
  const std::optional<ProducerBatch> original = producers.find_original(batch);
  if (original && original->base_offset < context_.salvageable_end && !context_.config.is_deleted)
    return duplicates_.check_batch(bytes, *original, std::move(responder));
  responder.on_reply({.outcome = vsr::Outcome::kUnknown});
}

ProducerTable::Verdict AppendHandler::admit_batch(BatchView batch) {
  using Verdict = ProducerTable::Verdict;
  const bool can_append = !is_waiting_for_space() && !context_.config.is_deleted;
  if (!batch.is_idempotent()) return can_append ? Verdict::kAppend : Verdict::kRefuse;
  ProducerTable& producers = context_.state.producers;
  const Verdict verdict = producers.admit_batch(batch, can_append);
  if ((verdict == Verdict::kDuplicate || verdict == Verdict::kDefer) &&
      duplicates_.take_mismatch(batch))
    return producers.admit_reused_sequences(batch, can_append);
  // The missing sequences may have gone to the topic that had this name meanwhile.
  if (verdict == Verdict::kDefer && can_append &&
      producers.record_resumable_gap(batch, get_undelete_offset())) {
    return producers.resume_producer(batch, context_.get_log_time(), kSequenceGapTimeoutMs);
  }
  if (verdict != Verdict::kUnknownProducer) return verdict;
  return producers.resume_producer(batch, context_.get_log_time(),
                                   get_predecessor_timeout_ms(batch));
}

Offset AppendHandler::get_undelete_offset() const {
  const std::vector<EpochStart>& epochs = context_.state.log.epochs;
  const auto first =
      std::ranges::lower_bound(epochs, context_.config.min_leader_epoch, {}, &EpochStart::epoch);
  if (!context_.config.has_shared_name || first == epochs.begin() || first == epochs.end())
    return Offset{0};
  return first->start_offset;
}

std::int64_t AppendHandler::get_predecessor_timeout_ms(BatchView batch) const {
  const LogState& log = context_.state.log;
  const bool may_have_expired =
      context_.host.get_format_version() >= ExpiredProducers::kFirstVersion
          ? log.expired_producers.may_contain(batch.get_producer_id())
          : log.last_expiry_time >= LogTime{kProducerLifetimeMs};
  // A coordinator assigns the epoch of a transactional producer, so it names no topic.
  const bool is_new_producer = !batch.is_transactional() &&
                               was_issued_after(batch.get_producer_epoch(), context_.group.topic) &&
                               get_undelete_offset() == Offset{0};
  const bool may_have_moved = !is_new_producer && context_.config.may_have_predecessor &&
                              context_.get_log_time() < kSuccessionEndTime;
  return may_have_expired || may_have_moved ? kResumptionTimeoutMs : kSequenceGapTimeoutMs;
}

void AppendHandler::log_full_table() {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + 1min;
  log_warning("event=producer_table_full group={} producer_count={} effect={:?}", context_.group,
              context_.state.producers.get_rows().get_producer_count(),
              "new idempotent producers are refused until others have been idle for 15 minutes");
}

void AppendHandler::flush_appends() {
  propose_entry();
  if (deferred_.empty()) return;
  // A deposed primary would see a gap where its successor has stored the missing batch.
  context_.host.confirm_leadership(lifetime_.guard_callback(
      [this, appends = std::exchange(deferred_, {})](vsr::Outcome outcome) mutable {
        for (DeferredAppend& append : appends) {
          if (outcome == vsr::Outcome::kCompleted) {
            resolve_append(std::move(append));
          } else {
            append.responder.send_not_executed();
          }
        }
      }));
}

void AppendHandler::handle_tick() {
  raise_leader_epoch();
  if (!unsequenced_refusal_ || context_.is_disk_full()) return;
  unsequenced_refusal_.reset();
  context_.host.refuse_requests_in_flight();
}

Status AppendHandler::get_refusal_status() const {
  if (context_.host.is_sealed()) return Status::kSealed;
  if (context_.config.is_deleted) return Status::kRetry;
  return context_.is_disk_full() ? Status::kStorageError
                                 : unsequenced_refusal_.value_or(Status::kRetry);
}

void AppendHandler::refuse_batch(BatchView batch, Responder& responder) {
  if (!batch.is_idempotent() && !context_.host.is_sealed())
    unsequenced_refusal_ = get_refusal_status();
  responder.send_reply(AppendReply{.status = get_refusal_status()});
}

void AppendHandler::accept_batch(BatchView batch, Responder responder) {
  if (entry_.empty() || entry_.size() + batch.get_size() > max_entry_size_) {
    propose_entry();
    open_entry(batch.get_size());
  }
  entry_.append(batch.get_bytes());
  const MutableBytes stored = MutableBytes(entry_).last(batch.get_size());
  const LogState& log = context_.state.log;
  batch_field::BaseOffset::store(stored.data(), next_offset_.value);
  batch_field::PartitionLeaderEpoch::store(stored.data(), leader_epoch_.value);
  if (entry_append_time_ >= 0) stamp_append_time(stored, entry_append_time_);

  replies_.recipients.push_back({std::move(responder.on_reply),
                                 {.base_offset = next_offset_,
                                  .append_time = entry_append_time_,
                                  .start_offset = log.get_low_watermark()}});
  next_offset_ += batch.get_offset_count();
  segment_size_ += stored.size();
}

void AppendHandler::append_marker(const Buffer& marker) {
  accept_batch(BatchView(marker), {.on_reply = [](const vsr::Reply&) {}});
}

void AppendHandler::await_accepted_batches(vsr::ProposalCallback on_outcome) {
  if (entry_.empty()) return context_.host.confirm_leadership(std::move(on_outcome));
  replies_.recipients.push_back(
      {[on_outcome = std::move(on_outcome)](const vsr::Reply& reply) mutable {
        on_outcome(reply.outcome);
      }});
}

void AppendHandler::open_entry(std::size_t batch_size) {
  const TopicConfig& config = context_.config;
  const LogTime now = context_.get_log_time();
  const std::uint64_t max_segment_size = get_max_segment_size(config);
  const bool starts_segment = std::exchange(context_.should_start_segment, false) ||
                              next_offset_ == context_.state.log.start_offset ||
                              segment_size_ + batch_size > max_segment_size ||
                              now - segment_first_time_ >= get_max_segment_age_ms(config);
  if (starts_segment) {
    segment_size_ = 0;
    segment_first_time_ = now;
  }
  const FormatVersion version = context_.host.get_format_version();
  const Command command = AppendCommand{.log_time = now, .starts_segment = starts_segment};
  entry_header_size_ = format::get_encoded_size(command, version);
  entry_.reserve(
      std::max(entry_header_size_ + batch_size + sizeof(BatchOrigin), previous_entry_size_));
  CHECK(format::append_value(entry_, command, version));
  // propose_entry encodes AppendCommand::origins behind the batches.
  if (version >= vsr::Origin::kFirstVersion) entry_header_size_ -= sizeof(std::uint32_t);
  entry_.truncate(entry_header_size_);
  max_entry_size_ = entry_header_size_ + std::min(kMaxEntrySize, max_segment_size - segment_size_);
  entry_start_offset_ = next_offset_;
  entry_log_time_ = now;
  entry_append_time_ = -1;
  if (config.timestamp_type == TimestampType::kLogAppendTime && !config.is_mirror_target) {
    entry_append_time_ = std::max(context_.loop.get_wall_time().time_since_epoch(), 0ms).count();
  }
  replies_.recipients.reserve(previous_batch_count_);
}

void AppendHandler::propose_entry() {
  if (entry_.empty()) return;
  // The encoded header ends with the length of AppendCommand::batches.
  boost::endian::store_little_u32(entry_.data() + entry_header_size_ - sizeof(std::uint32_t),
                                  entry_.size() - entry_header_size_);
  const std::vector<BatchOrigin> origins = order_.take_entry_origins();
  if (const FormatVersion version = context_.host.get_format_version();
      version >= vsr::Origin::kFirstVersion)
    CHECK(format::append_value(entry_, origins, version));
  previous_entry_size_ = entry_.size();
  previous_batch_count_ = replies_.recipients.size();
  context_.leadership.record_proposal(next_offset_, context_.loop.get_monotonic_time());
  context_.host.propose_command(entry_.finish(), next_offset_ - entry_start_offset_,
                                std::exchange(replies_, {}));
}

void AppendHandler::resolve_append(DeferredAppend append) {
  ProducerTable& producers = context_.state.producers;
  const BatchView batch(append.batch);
  Responder& responder = append.responder;
  if (const std::optional<ProducerBatch> original = producers.find_original(batch)) {
    // The original can have been admitted after the deletion was confirmed.
    if (context_.config.is_deleted)
      return responder.send_reply(AppendReply{.status = get_refusal_status()});
    return duplicates_.check_batch(std::move(append.batch), *original, std::move(responder));
  }
  if (append.is_too_large)
    return responder.send_reply(AppendReply{.status = Status::kMessageTooLarge});
  const Status status = producers.classify_error(batch, context_.get_log_time());
  if (const std::optional<ProducerBatch> stored = producers.find_same_start(batch);
      stored && status == Status::kOutOfOrderSequence && producers.starts_at_last_batch(batch))
    return duplicates_.check_batch(std::move(append.batch), *stored, std::move(responder));
  responder.send_reply(
      AppendReply{.status = status == Status::kRetry ? get_refusal_status() : status,
                  .start_offset = context_.state.log.get_low_watermark()});
}

}  // namespace vrlog::partition
