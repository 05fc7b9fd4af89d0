#include "kafka/connection/duplicate_search.h"

#include "partition/record_batch.h"

namespace vrlog::kafka {
namespace {

using partition::Status;

constexpr std::uint32_t kReadSize = 256 * 1024;
// Below the default request timeout of stock producers, and the timeout of a takeover.
constexpr Duration kSearchTimeout = 10s;
constexpr std::int64_t kFirstRangeLength = 1024;

// The log can be read only forwards, so it searches ever longer ranges from the end backwards.
class DuplicateSearch : public std::enable_shared_from_this<DuplicateSearch> {
 public:
  DuplicateSearch(vsr::RequestRouter& router, const io::Clock& clock, const BatchIdentity& batch,
                  Function<void(partition::AppendReply)> on_done)
      : router_(router), clock_(clock), batch_(batch), on_done_(std::move(on_done)) {}

  void read_log(std::uint32_t max_size) {
    const partition::FetchRequest request{.offset = Offset(position_), .max_size = max_size};
    router_.submit_request(batch_.group, partition::make_request(request),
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
      position_ = stored->get_end_offset().value;
      if (stored->get_producer_id() != batch_.producer_id) continue;
      has_predecessor_ |= !is_successor(*stored);
      if (stored->get_producer_epoch() == batch_.producer_epoch &&
          stored->get_base_sequence() == batch_.base_sequence &&
          stored->get_record_count() == batch_.record_count) {
        return on_done_({.base_offset = stored->get_base_offset(),
                         .append_time = partition::get_append_time(*stored),
                         .start_offset = log->start_offset});
      }
    }
    if (position_ >= range_end_ && !has_predecessor_) {
      range_end_ = range_start_;
      position_ = range_start_ = std::max(range_end_ - range_length_, log->start_offset.value);
      range_length_ += range_length_ / 2;
    }
    if (position_ >= range_end_) return on_done_({.status = Status::kOutOfOrderSequence});
    if (clock_.get_monotonic_time() >= deadline_) return on_done_({.status = Status::kRetry});
    read_log(kReadSize);
  }

  // stored must have the producer ID of batch_.
  bool is_successor(storage::BatchView stored) const {
    if (stored.get_producer_epoch() != batch_.producer_epoch)
      return stored.get_producer_epoch() > batch_.producer_epoch;
    return !is_at_or_after(batch_.base_sequence, stored.get_base_sequence());
  }

  vsr::RequestRouter& router_;
  const io::Clock& clock_;
  const MonotonicTime deadline_ = clock_.get_monotonic_time() + kSearchTimeout;
  const BatchIdentity batch_;
  Function<void(partition::AppendReply)> on_done_;
  // Offsets. The search is at position_ in [range_start_, range_end_).
  std::int64_t range_start_ = 0;
  std::int64_t range_end_ = 0;
  std::int64_t position_ = 0;
  std::int64_t range_length_ = kFirstRangeLength;
  // The current range has an earlier batch of the producer, so no older range has the original.
  bool has_predecessor_ = false;
};

}  // namespace

void find_original_batch(vsr::RequestRouter& router, const io::Clock& clock,
                         const BatchIdentity& batch,
                         Function<void(partition::AppendReply)> on_done) {
  std::make_shared<DuplicateSearch>(router, clock, batch, std::move(on_done))->read_log(0);
}

}  // namespace vrlog::kafka
