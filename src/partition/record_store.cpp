#include "partition/record_store.h"

#include "partition/retention.h"

namespace vrlog::partition {
namespace {

vsr::OffsetRange to_range(storage::OffsetInterval interval) {
  return {.start = interval.start, .end = interval.end};
}

bool holds_blocks(Bytes bytes) { return storage::parse_block_header(bytes).has_value(); }

vsr::OffsetRange get_block_range(Bytes blocks) {
  const std::vector<storage::BlockHeader> headers = storage::list_blocks(blocks);
  return {.start = headers.front().start, .end = headers.back().end};
}

Result<vsr::OffsetRange> check_sequence(Bytes bytes, GroupId group) {
  if (!holds_blocks(bytes)) return storage::check_batch_sequence(bytes).map(to_range);
  TRY(storage::check_block_sequence(bytes, group));
  return get_block_range(bytes);
}

Result<> check_chunk(const vsr::RecordChunk& chunk, GroupId group) {
  const vsr::OffsetRange range = TRY(check_sequence(chunk.bytes, group));
  if (range == chunk.range) return {};
  return make_error(ErrorCode::kInvalidArgument, "chunk of offsets [{}, {}) holds [{}, {})",
                    chunk.range.start, chunk.range.end, range.start, range.end);
}

// The damage of a missing or truncated file reaches the end of its segment.
bool may_extend_file(const storage::SegmentLog& segments, Offset start) {
  const std::optional<storage::OffsetInterval> damage = segments.find_damaged_range(start);
  return damage && damage->end >= segments.get_table().find_segment(damage->start).end;
}

Result<vsr::RecordChunk> make_chunk(const storage::SegmentTable& table, const LogState& log,
                                    Offset start, Buffer batches) {
  if (start < table.get_start()) {
    return make_error(ErrorCode::kNotFound, "offset={} expired during the read", start);
  }
  // A repair can extend a file across a change of layout, and the receiver may not read that
  // file's.
  const auto [layout, layout_end] =
      start >= log.start_offset && start < log.end_offset
          ? log.find_layout_and_end(start)
          : std::pair(table.get_name(start).layout, table.find_layout_end(start));
  batches = batches.slice(0, storage::measure_batches_before(batches, layout_end));
  const vsr::OffsetRange range = to_range(TRY(storage::check_batch_sequence(batches)));
  return vsr::RecordChunk{.range = range, .bytes = batches, .layout = layout.value};
}

}  // namespace

template <typename Value>
Function<void(Value)> SegmentRecordStore::defer_callback(Function<void(Value)> on_done) {
  return [this, on_done = std::move(on_done)](Value value) mutable {
    context_.loop.defer_task(lifetime_.guard_callback(
        [on_done = std::move(on_done), value = std::move(value)]() mutable {
          on_done(std::move(value));
        }));
  };
}

vsr::OffsetRange SegmentRecordStore::get_stored_range() const {
  return to_range(segments_.get_range());
}

std::uint64_t SegmentRecordStore::get_stored_size() const {
  const LogState& log = context_.state.log;
  const std::uint64_t size = log.get_retained_size();
  if (std::ranges::count(log.layouts, storage::kBlockLayout, &LayoutStart::layout) == 0)
    return size;
  // The files can also hold expired records.
  return std::min(size,
                  segments_.poll_stored_size().value_or(size) + context_.ranges.get_stored_size());
}

Offset SegmentRecordStore::get_retained_start() const {
  return context_.state.log.get_segment_start();
}

void SegmentRecordStore::require_retained_records() {
  segments_.get_recovery().drop_unconfirmed_start(
      {get_retained_start(), context_.state.log.end_offset});
}

void SegmentRecordStore::read_chunk(Offset start, std::size_t max_size,
                                    Function<void(Result<vsr::RecordChunk>)> on_done) {
  segments_.read_batches(start, max_size, make_chunk_callback(start, std::move(on_done)));
}

void SegmentRecordStore::export_chunk(Offset start, std::size_t max_size,
                                      Function<void(Result<vsr::RecordChunk>)> on_done) {
  const LogState& log = context_.state.log;
  // Only the replicated layout shows that the receiver reads blocks.
  if (start < log.start_offset || start >= log.end_offset ||
      log.find_layout_and_end(start).first != storage::kBlockLayout) {
    return read_chunk(start, max_size, std::move(on_done));
  }
  auto on_read = [this, start, max_size, layout_end = log.find_layout_and_end(start).second,
                  on_done = std::move(on_done)](const Result<Buffer>& bytes) mutable {
    if (!bytes || !holds_blocks(*bytes))
      return make_chunk_callback(start, std::move(on_done))(bytes);
    const vsr::RecordChunk chunk{get_block_range(*bytes), *bytes, storage::kBlockLayout.value};
    if (chunk.range.end > layout_end) return read_chunk(start, max_size, std::move(on_done));
    defer_callback(std::move(on_done))(chunk);
  };
  segments_.read_blocks(start, max_size, std::move(on_read));
}

void SegmentRecordStore::verify_chunk(vsr::OffsetRange range, std::size_t max_size,
                                      Function<void(Result<vsr::RecordChunk>)> on_done) {
  segments_.verify_batches({range.start, range.end}, max_size,
                           make_chunk_callback(range.start, std::move(on_done)));
}

void SegmentRecordStore::read_unadopted_batches(Offset start,
                                                Function<void(Result<Buffer>)> on_done) {
  segments_.get_recovery().read_unadopted_batches(start, defer_callback(std::move(on_done)));
}

storage::SegmentLog::ReadCallback SegmentRecordStore::make_chunk_callback(
    Offset start, Function<void(Result<vsr::RecordChunk>)> on_done) {
  return [this, start,
          on_done = defer_callback(std::move(on_done))](const Result<Buffer>& batches) mutable {
    on_done(batches.and_then([&](const Buffer& bytes) {
      return make_chunk(segments_.get_table(), context_.state.log, start, bytes);
    }));
  };
}

void SegmentRecordStore::import_chunk(vsr::RecordChunk chunk, Function<void(Result<>)> on_done) {
  if (holds_blocks(chunk.bytes) && !segments_.can_append_blocks() && !segments_.is_out_of_space()) {
    return segments_.write_batches([this, chunk, on_done = std::move(on_done)]() mutable {
      import_chunk(std::move(chunk), std::move(on_done));
    });
  }
  on_done = defer_callback(std::move(on_done));
  if (const Result<> result = append_chunk(chunk); !result) return on_done(result);
  segments_.write_batches([on_done = std::move(on_done)]() mutable { on_done({}); });
}

Result<> SegmentRecordStore::append_chunk(const vsr::RecordChunk& chunk) {
  TRY(check_chunk(chunk, context_.group));
  const storage::SegmentLayout layout{chunk.layout};
  TRY(storage::check_segment_layout(layout, "a peer's segment"));
  if (chunk.range.start > segments_.get_range().end) discard_records(chunk.range.start);
  const bool has_blocks = holds_blocks(chunk.bytes);
  if (!context_.host.has_transfer_space() || segments_.is_out_of_space() ||
      (has_blocks && !segments_.can_append_blocks())) {
    return make_error(ErrorCode::kNoSpace, "cannot import offset={} of group={}: the disk is full",
                      chunk.range.start, context_.group);
  }
  const std::uint64_t max_segment_size = get_max_segment_size(context_.config);
  return has_blocks ? segments_.append_blocks(chunk.bytes, max_segment_size)
                    : segments_.append_batches(chunk.bytes, layout, max_segment_size);
}

void SegmentRecordStore::discard_records(Offset start) {
  context_.ranges.review_space();
  segments_.get_retention().advance_start(start);
  segments_.get_retention().delete_expired_segments();
}

void SegmentRecordStore::discard_unapplied_records(Offset start) {
  segments_.discard_batches_from(std::max(start, context_.state.log.end_offset));
}

std::optional<vsr::OffsetRange> SegmentRecordStore::find_damaged_range(Offset start) const {
  const std::optional<storage::OffsetInterval> interval = segments_.find_damaged_range(start);
  return interval ? std::optional(to_range(*interval)) : std::nullopt;
}

Function<void(Result<>)> SegmentRecordStore::make_repair_callback(
    Function<void(Result<>)> on_done) {
  return [this, on_done = defer_callback(std::move(on_done))](const Result<>& result) mutable {
    fetch_handler_.retry_fetches();
    on_done(result);
  };
}

void SegmentRecordStore::repair_from_parity(Offset start, Function<void(Result<>)> on_done) {
  segments_.get_repairer().repair_from_parity(start, make_repair_callback(std::move(on_done)));
}

void SegmentRecordStore::read_damaged_chunk(Offset start, std::size_t max_size,
                                            Function<void(Result<vsr::RecordChunk>)> on_done) {
  const auto to_chunk = [this](const storage::InspectedDamage& damage) -> Result<vsr::RecordChunk> {
    const LogState& log = context_.state.log;
    const auto [first, end] = damage.range;
    if (first < log.start_offset || first >= log.end_offset)
      return make_error(ErrorCode::kNotFound, "offset={} is not retained", first);
    const auto [layout, layout_end] = log.find_layout_and_end(first);
    return vsr::RecordChunk{
        {first, std::min({end, layout_end, log.end_offset})}, damage.bytes, layout.value};
  };
  segments_.get_repairer().inspect_damage(
      start, max_size,
      [to_chunk, on_done = defer_callback(std::move(on_done))](
          const Result<storage::InspectedDamage>& damage) mutable {
        on_done(damage.and_then(to_chunk));
      });
}

void SegmentRecordStore::repair_from_damaged_copies(Offset start, std::vector<Buffer> copies,
                                                    Function<void(Result<>)> on_done) {
  segments_.get_repairer().repair_from_damaged_blocks(start, std::move(copies),
                                                      make_repair_callback(std::move(on_done)));
}

void SegmentRecordStore::repair_chunk(vsr::RecordChunk chunk, Function<void(Result<>)> on_done) {
  auto on_repaired = make_repair_callback(std::move(on_done));
  if (const Result<> result = check_chunk(chunk, context_.group); !result)
    return on_repaired(result);
  if (!context_.host.has_repair_space() && may_extend_file(segments_, chunk.range.start)) {
    return on_repaired(make_error(ErrorCode::kNoSpace,
                                  "cannot repair offset={} of group={}: the disk is full",
                                  chunk.range.start, context_.group));
  }
  if (holds_blocks(chunk.bytes)) {
    return segments_.get_repairer().repair_from_blocks(std::move(chunk.bytes),
                                                       std::move(on_repaired));
  }
  segments_.get_repairer().repair_batches(std::move(chunk.bytes), std::move(on_repaired));
}

void SegmentRecordStore::scrub_records(std::size_t max_size, Function<void(std::size_t)> on_done) {
  if (!is_scrubbing_segments_) {
    return context_.ranges.scrub_files(
        max_size, [this, max_size, on_done = std::move(on_done)](std::size_t size) mutable {
          is_scrubbing_segments_ = size == 0;
          size == 0 ? scrub_records(max_size, std::move(on_done)) : on_done(size);
        });
  }
  segments_.get_repairer().scrub_batches(
      context_.state.log.end_offset, max_size,
      [this, on_done = defer_callback(std::move(on_done))](std::size_t size) mutable {
        is_scrubbing_segments_ = size > 0;
        on_done(size);
      });
}

vsr::RecordDigest SegmentRecordStore::get_scrub_digest() const {
  const auto& [interval, checksum] = segments_.get_repairer().get_scrub_digest();
  return {.range = to_range(interval), .checksum = checksum};
}

}  // namespace vrlog::partition
