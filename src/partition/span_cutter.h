#pragma once

#include "base/lifetime.h"
#include "partition/context.h"
#include "partition/retention.h"

namespace vrlog::partition {

// Finds the batch at which the primary cuts an OversizedSpan. The replicated state has only the
// total size of a span, so it reads the records that stay.
class SpanCutter {
 public:
  explicit SpanCutter(Context& context) : context_(context) {}

  // Returns a batch boundary after which span keeps at least its kept_size, or else the log's
  // start. It starts a search for a later call if it knows no boundary close to the best one.
  Offset find_cut(const OversizedSpan& span);

 private:
  struct Search {
    OversizedSpan span;
    // The search reads this many offsets from the end of the span.
    std::int64_t offset_count = 0;
    // The first offset and the size of each read.
    std::vector<std::pair<Offset, std::uint64_t>> reads;
  };

  void start_pass();
  void read_batches(Offset offset);
  void finish_pass();

  Context& context_;
  std::optional<Search> search_;
  MonotonicTime retry_time_ = MonotonicTime::min();
  // The result of the last search.
  OversizedSpan cut_span_;
  Offset cut_offset_;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
