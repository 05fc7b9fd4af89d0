#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>

#include "base/lifetime.h"
#include "partition/context.h"

namespace vrlog::partition {

enum class Comparison : std::uint8_t { kEqual, kDifferent, kUnreadable };

// Compares the keys, values and headers of the common sequences of two batches with one base
// sequence. If batch is only a header, it must have the size or the base timestamp of stored.
//
// on_done runs at once, or after a job on queue, which is created if it is null.
void compare_batches(io::EventLoop& loop, std::unique_ptr<io::DiskQueue>& queue,
                     const Buffer& stored, const Buffer& batch, Function<void(Comparison)> on_done);

// Acknowledges a batch as a duplicate only if it has the records of the stored batch with its
// sequences. After any error KafkaJS uses the sequences of the request again, for other records.
class DuplicateChecker {
 public:
  explicit DuplicateChecker(Context& context) : context_(context) {}

  // original has the base sequence of batch. If the keys, values and headers of their common
  // sequences are equal, batch gets the offset of original, or a sequence error for another record
  // count. Otherwise it gets kNotExecuted if original is its producer's last batch, so that the
  // router submits it again, or else kInvalidRecord.
  //
  // batch can be only the header of one that exceeds a size limit. It then gets kMessageTooLarge
  // unless it has the size or the base timestamp of original.
  void check_batch(Buffer batch, const ProducerBatch& original, Responder responder);
  // Returns true, once, for a batch that got that kNotExecuted and still has the same original.
  bool take_mismatch(BatchView batch);
  void stop_leading();

 private:
  struct Check {
    Buffer batch;
    ProducerBatch original;
    // Empty once it is answered.
    std::optional<Responder> responder;
  };

  void start_check();
  void compare_records(const Result<Buffer>& stored);
  void finish_check(Comparison comparison);

  Context& context_;
  // They run one at a time, because each holds a stored batch in memory.
  std::list<Check> checks_;
  // The offset of the original, and the CRC of the batch.
  absl::flat_hash_set<std::pair<std::int64_t, std::uint32_t>> mismatches_;
  std::unique_ptr<io::DiskQueue> decompression_queue_;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
