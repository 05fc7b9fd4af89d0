#include "partition/duplicate_checker.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace vrlog::partition {
namespace {

// An element remains only if the sender of its batch has failed meanwhile.
constexpr std::size_t kMaxMismatchCount = 4096;

// It omits the timestamps, which KafkaJS sets anew for each attempt.
Checksum compute_record_checksum(const Record& record) {
  Checksum checksum{record.headers.size()};
  const auto add_field = [&](std::optional<std::string_view> field) {
    checksum = field ? compute_checksum(to_bytes(*field), checksum)
                     : compute_checksum({}, Checksum{~checksum.value});
  };
  add_field(record.key);
  add_field(record.value);
  for (const RecordHeader& header : record.headers) {
    add_field(header.key);
    add_field(header.value);
  }
  return checksum;
}

// stored can lack records, which compaction has removed.
Result<Comparison> compare_common_records(Bytes stored, Bytes batch) {
  std::vector<Checksum> checksums;
  TRY(for_each_record(
      batch, [&](const Record& record) { checksums.push_back(compute_record_checksum(record)); }));
  Comparison comparison = Comparison::kEqual;
  TRY(for_each_record(stored, [&](const Record& record) {
    const std::size_t index = record.offset - BatchView(stored).get_base_offset();
    if (index < checksums.size() && checksums[index] != compute_record_checksum(record))
      comparison = Comparison::kDifferent;
  }));
  return comparison;
}

std::pair<std::int64_t, std::uint32_t> make_mismatch(BatchView batch,
                                                     const ProducerBatch& original) {
  return {original.base_offset.value, batch_field::Crc::load(batch.get_bytes().data())};
}

AppendReply make_duplicate_reply(const Context& context, const ProducerBatch& original) {
  hit_probe<"partition.duplicate_batch">();
  return {.base_offset = original.base_offset,
          .append_time = original.append_time,
          .start_offset = context.state.log.get_low_watermark()};
}

bool is_header_only(Bytes batch) { return batch.size() < BatchView(batch).get_size(); }

// For an original whose records have expired or were compacted.
Comparison compare_crcs(const ProducerBatch& original, Bytes batch) {
  const bool is_equal = !original.crc ||
                        original.record_count != BatchView(batch).get_record_count() ||
                        derive_records_crc(batch) == *original.crc;
  return is_equal ? Comparison::kEqual : Comparison::kDifferent;
}

}  // namespace

void compare_batches(io::EventLoop& loop, std::unique_ptr<io::DiskQueue>& queue,
                     const Buffer& stored, const Buffer& batch,
                     Function<void(Comparison)> on_done) {
  if (is_header_only(batch)) {
    // A topic's codec changes the size, and a retry of KafkaJS changes the timestamp.
    const BatchView original(stored);
    const BatchView header(batch);
    const bool is_similar = header.get_size() == original.get_size() ||
                            header.get_base_timestamp() == original.get_base_timestamp();
    return on_done(is_similar ? Comparison::kEqual : Comparison::kDifferent);
  }
  if (to_string_view(Bytes(stored).subspan(storage::kBatchHeaderSize)) ==
      to_string_view(Bytes(batch).subspan(storage::kBatchHeaderSize)))
    return on_done(Comparison::kEqual);
  if (!queue) queue = loop.create_disk_queue(io::DiskPriority::kLargeDecompression);
  queue->submit_job(
      [stored, batch](io::Disk& /*disk*/) {
        return compare_common_records(stored, batch).value_or(Comparison::kUnreadable);
      },
      std::move(on_done));
}

void DuplicateChecker::check_batch(Buffer batch, const ProducerBatch& original,
                                   Responder responder) {
  checks_.push_back({std::move(batch), original, std::move(responder)});
  if (checks_.size() == 1) start_check();
}

bool DuplicateChecker::take_mismatch(BatchView batch) {
  if (mismatches_.empty()) return false;
  const std::optional<ProducerBatch> original = context_.state.producers.find_same_start(batch);
  return original && mismatches_.erase(make_mismatch(batch, *original)) > 0;
}

void DuplicateChecker::stop_leading() {
  mismatches_.clear();
  for (Check& check : checks_) {
    if (auto responder = std::exchange(check.responder, std::nullopt))
      responder->send_not_executed();
  }
}

void DuplicateChecker::start_check() {
  if (!checks_.front().responder) return finish_check(Comparison::kUnreadable);
  context_.records.read_batch(checks_.front().original.base_offset,
                              [this](const Result<Buffer>& stored) { compare_records(stored); });
}

void DuplicateChecker::compare_records(const Result<Buffer>& stored) {
  const Check& check = checks_.front();
  const std::optional<BatchView> batch = stored ? storage::parse_batch(*stored) : std::nullopt;
  // Compaction can have removed the original, or some of its records.
  if (!batch || batch->get_base_offset() != check.original.base_offset ||
      batch->get_record_count() != check.original.record_count) {
    const LogState& log = context_.state.log;
    const Offset offset = check.original.base_offset;
    // Another CRC can be that of a retry with other timestamp deltas or another codec, which would
    // restore replaced values, or that of other records, which must not be acknowledged.
    if (offset >= log.start_offset && offset < log.get_segment_start()) {
      const bool is_equal = compare_crcs(check.original, check.batch) == Comparison::kEqual;
      return finish_check(is_equal ? Comparison::kEqual : Comparison::kUnreadable);
    }
    const bool has_expired = offset < log.start_offset;
    return finish_check(has_expired ? compare_crcs(check.original, check.batch)
                                    : Comparison::kUnreadable);
  }
  compare_batches(context_.loop, decompression_queue_, *stored, check.batch,
                  [this](Comparison comparison) { finish_check(comparison); });
}

void DuplicateChecker::finish_check(Comparison comparison) {
  // A cached batch is compared without any I/O, so the next check waits for another iteration.
  context_.loop.post_task(lifetime_.guard_callback([this] {
    checks_.pop_front();
    if (!checks_.empty()) start_check();
  }));
  Check& check = checks_.front();
  std::optional<Responder> responder = std::exchange(check.responder, std::nullopt);
  if (!responder) return;
  const BatchView batch(check.batch);
  if (comparison == Comparison::kEqual) {
    return responder->send_reply(
        check.original.record_count == batch.get_record_count()
            ? make_duplicate_reply(context_, check.original)
            : AppendReply{.status = Status::kOutOfOrderSequence,
                          .start_offset = context_.state.log.get_low_watermark()});
  }
  if (comparison == Comparison::kUnreadable)
    return responder->send_reply(AppendReply{.status = Status::kStorageError});
  if (is_header_only(check.batch))
    return responder->send_reply(AppendReply{.status = Status::kMessageTooLarge});
  if (!context_.state.producers.starts_at_last_batch(batch))
    return responder->send_reply(AppendReply{.status = Status::kInvalidRecord});
  // Only the admission of a request reserves offsets, so the batch cannot be proposed here.
  if (mismatches_.size() == kMaxMismatchCount) mismatches_.clear();
  mismatches_.insert(make_mismatch(batch, check.original));
  responder->send_not_executed();
}

}  // namespace vrlog::partition
