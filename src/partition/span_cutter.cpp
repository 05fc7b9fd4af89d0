#include "partition/span_cutter.h"

#include <ranges>

namespace vrlog::partition {
namespace {

// A cut keeps at most this much more than it must, or one batch.
constexpr std::size_t kReadSize = 256 << 10;
constexpr Duration kRetryDelay = 5s;

}  // namespace

Offset SpanCutter::find_cut(const OversizedSpan& span) {
  const LogState& log = context_.state.log;
  const bool is_valid =
      span.range.end == cut_span_.range.end && span.kept_size <= cut_span_.kept_size;
  if (!search_ && (!is_valid || cut_span_.kept_size - span.kept_size > span.tolerance) &&
      context_.loop.get_monotonic_time() >= retry_time_) {
    // The margin usually saves a second pass where the records differ in size.
    search_ = {.span = span, .offset_count = (span.estimate_kept_count() * 9 / 8) + 1};
    context_.loop.defer_task(lifetime_.guard_callback([this] { start_pass(); }));
  }
  return is_valid ? std::max(cut_offset_, log.start_offset) : log.start_offset;
}

void SpanCutter::start_pass() {
  search_->reads.clear();
  const vsr::OffsetRange range = search_->span.range;
  read_batches(range.start +
               std::max<std::int64_t>(range.end - range.start - search_->offset_count, 0));
}

void SpanCutter::read_batches(Offset offset) {
  const Offset end = search_->span.range.end;
  if (offset >= end) return finish_pass();
  context_.records.read_batches(offset, kReadSize, [this, end](const Result<Buffer>& batches) {
    if (!batches || batches->empty()) {
      search_.reset();
      retry_time_ = context_.loop.get_monotonic_time() + kRetryDelay;
      return;
    }
    search_->reads.emplace_back(storage::BatchView(*batches).get_base_offset(),
                                storage::measure_batches_before(*batches, end));
    // A read from memory calls back at once.
    context_.loop.post_task(lifetime_.guard_callback(
        [this, next = storage::find_end_offset(*batches)] { read_batches(next); }));
  });
}

void SpanCutter::finish_pass() {
  const OversizedSpan& span = search_->span;
  std::optional<Offset> cut;
  std::uint64_t kept_size = 0;
  for (const auto& [offset, size] : std::views::reverse(search_->reads)) {
    kept_size += size;
    if (kept_size < span.kept_size) continue;
    cut = offset;
    break;
  }
  if (!cut && search_->offset_count < span.range.end - span.range.start) {
    search_->offset_count *= 2;
    return start_pass();
  }
  cut_span_ = span;
  cut_offset_ = cut.value_or(span.range.start);
  search_.reset();
}

}  // namespace vrlog::partition
