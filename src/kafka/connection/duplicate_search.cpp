#include "kafka/connection/duplicate_search.h"

#include "partition/duplicate_checker.h"
#include "partition/record_batch.h"

namespace vrlog::kafka {
namespace {

using partition::Comparison;
using partition::Status;

constexpr std::uint32_t kReadSize = 256 * 1024;
// Below the default request timeout of stock producers, and the timeout of a takeover.
constexpr Duration kSearchTimeout = 10s;
constexpr std::int64_t kFirstRangeLength = 1024;

// The log can be read only forwards, so it searches ever longer ranges from the end backwards.
class DuplicateSearch : public std::enable_shared_from_this<DuplicateSearch> {
 public:
  DuplicateSearch(ServerContext& context, const BatchIdentity& batch, Buffer records,
                  Function<void(partition::AppendReply)> on_done)
      : context_(context),
        batch_(batch),
        records_(std::move(records)),
        on_done_(std::move(on_done)) {}

  void read_log(std::uint32_t max_size) {
    const partition::FetchRequest request{.offset = Offset(position_),
                                          .max_size = max_size,
                                          .isolation = context_.choose_isolation(0)};
    context_.router.submit_request(batch_.group, partition::make_request(request),
                                   [self = shared_from_this(), max_size](const vsr::Reply& reply) {
                                     self->handle_reply(reply, max_size == 0);
                                   });
  }

 private:
  void handle_reply(const vsr::Reply& reply, bool is_first) {
    if (reply.outcome != vsr::Outcome::kCompleted) return on_done_({.status = Status::kRetry});
    const auto log = partition::parse_reply<partition::FetchReply>(reply);
    if (!log || (log->status != Status::kOk && log->status != Status::kOffsetOutOfRange) ||
        (!is_first && reply.data.empty())) {
      return on_done_({.status = Status::kRetry});
    }
    if (is_first) range_start_ = log->end_offset.value;
    Bytes batches = reply.data;
    while (const auto stored = storage::take_batch(batches)) {
      const std::int64_t start = stored->get_base_offset().value;
      // Compaction ends a batch at its last remaining record, and leaves a gap behind it.
      if (const Buffer shorter = std::exchange(shorter_candidate_, {});
          !shorter.empty() &&
          start - partition::BatchView(shorter).get_base_offset().value >= batch_.record_count)
        return compare_candidate(shorter, log->start_offset);
      if (start > position_) last_gap_end_ = std::max(last_gap_end_, start);
      position_ = stored->get_end_offset().value;
      if (stored->get_producer_id() != batch_.producer_id || stored->is_marker()) continue;
      if (!is_successor(*stored)) predecessor_start_ = std::max(predecessor_start_, start);
      if (stored->get_producer_epoch() != batch_.producer_epoch ||
          stored->get_base_sequence() != batch_.base_sequence)
        continue;
      if (stored->get_offset_count() == batch_.record_count)
        return compare_candidate(Buffer::copy_from(stored->get_bytes()), log->start_offset);
      if (stored->get_offset_count() < batch_.record_count && position_ < log->end_offset.value)
        shorter_candidate_ = Buffer::copy_from(stored->get_bytes());
    }
    continue_search(log->start_offset);
  }

  // KafkaJS can have stored several batches with the same sequences and other records.
  void compare_candidate(const Buffer& stored, Offset start_offset) {
    const partition::BatchView view(stored);
    const partition::AppendReply original{.base_offset = view.get_base_offset(),
                                          .append_time = partition::get_append_time(view),
                                          .start_offset = start_offset};
    partition::compare_batches(context_.loop, context_.duplicate_search_queue, stored, records_,
                               [self = shared_from_this(), original](Comparison comparison) {
                                 if (comparison == Comparison::kEqual)
                                   return self->on_done_(original);
                                 if (comparison == Comparison::kUnreadable)
                                   return self->on_done_({.status = Status::kRetry});
                                 self->continue_search(original.start_offset);
                               });
  }

  void continue_search(Offset start_offset) {
    if (position_ >= range_end_ && predecessor_start_ < 0) {
      range_end_ = range_start_;
      position_ = range_start_ = std::max(range_end_ - range_length_, start_offset.value);
      range_length_ += range_length_ / 2;
    }
    if (position_ >= range_end_ && shorter_candidate_.empty()) {
      // After a sequence error a client sends the records as new ones, which would replace later
      // values if compaction has removed the original.
      const bool may_be_removed = last_gap_end_ > predecessor_start_;
      return on_done_({.status = may_be_removed ? Status::kRetry : Status::kOutOfOrderSequence});
    }
    if (context_.loop.get_monotonic_time() >= deadline_)
      return on_done_({.status = Status::kRetry});
    read_log(kReadSize);
  }

  // stored must have the producer ID of batch_.
  bool is_successor(storage::BatchView stored) const {
    if (stored.get_producer_epoch() != batch_.producer_epoch)
      return stored.get_producer_epoch() > batch_.producer_epoch;
    return !is_at_or_after(batch_.base_sequence, stored.get_base_sequence());
  }

  ServerContext& context_;
  const MonotonicTime deadline_ = context_.loop.get_monotonic_time() + kSearchTimeout;
  const BatchIdentity batch_;
  const Buffer records_;
  Function<void(partition::AppendReply)> on_done_;
  // Offsets. The search is at position_ in [range_start_, range_end_).
  std::int64_t range_start_ = 0;
  std::int64_t range_end_ = 0;
  std::int64_t position_ = 0;
  std::int64_t range_length_ = kFirstRangeLength;
  // The start of the producer's last earlier batch, or -1. No older range has the original.
  std::int64_t predecessor_start_ = -1;
  // The highest end of offsets that belong to no batch, or -1.
  std::int64_t last_gap_end_ = -1;
  // The batch before position_, if it has the base sequence of batch_ and fewer offsets.
  Buffer shorter_candidate_;
};

}  // namespace

void find_original_batch(ServerContext& context, const BatchIdentity& batch, Buffer records,
                         Function<void(partition::AppendReply)> on_done) {
  std::make_shared<DuplicateSearch>(context, batch, std::move(records), std::move(on_done))
      ->read_log(0);
}

}  // namespace vrlog::kafka
