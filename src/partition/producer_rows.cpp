#include "partition/producer_rows.h"

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "base/varint.h"
#include "format/features.h"
#include "partition/expired_producers.h"
#include "partition/record_batch.h"

namespace vrlog::partition {
namespace {

constexpr std::size_t kVarintsPerBatch = 4;
constexpr std::size_t kCrcSize = sizeof(std::uint32_t);
constexpr std::size_t kMaxWindowSize =
    kProducerWindowSize * ((kVarintsPerBatch * kMaxVarintSize) + kCrcSize);
static_assert(kMaxWindowSize <= UINT8_MAX);
// The append_time of a batch that has its producer's timestamps.
constexpr std::int64_t kNoAppendTime = -1;
constexpr std::int64_t kMinTimeUpdateIntervalMs = 60'000;
// About the number of cache misses that a core can have outstanding.
constexpr std::size_t kPrefetchCount = 16;

using WindowBytes = std::array<std::uint8_t, kMaxWindowSize>;

void write_batch(VarintWriter& writer, const ProducerBatch& batch) {
  writer.write_varint(static_cast<std::uint32_t>(batch.base_sequence));
  writer.write_varint(static_cast<std::uint32_t>(batch.record_count));
  writer.write_varint(batch.base_offset.value);
  writer.write_difference(batch.append_time, kNoAppendTime);
}

ProducerBatch read_batch(VarintReader& reader) {
  return {.base_sequence = static_cast<std::int32_t>(reader.read_varint()),
          .record_count = static_cast<std::int32_t>(reader.read_varint()),
          .base_offset = Offset{static_cast<std::int64_t>(reader.read_varint())},
          .append_time = reader.read_difference(kNoAppendTime)};
}

Bytes skip_batches(Bytes window, std::size_t batch_count) {
  std::size_t position = 0;
  for (std::size_t count = batch_count * kVarintsPerBatch; count > 0; ++position)
    count -= window[position] < 0x80 ? 1 : 0;
  return window.subspan(position);
}

std::int32_t get_next_sequence(const ProducerBatch& batch) {
  return advance_sequence(batch.base_sequence, batch.record_count);
}

bool have_same_block(std::int64_t first_id, std::int64_t second_id) {
  return ExpiredProducers::get_block(first_id) == ExpiredProducers::get_block(second_id);
}

Result<> check_batch_count(std::int64_t producer_id, std::size_t batch_count) {
  if (batch_count >= 1 && batch_count <= kProducerWindowSize) return {};
  return make_error(ErrorCode::kCorruption,
                    "producer_id={} has batch_count={}, which is outside [1, {}]", producer_id,
                    batch_count, kProducerWindowSize);
}

}  // namespace

ProducerRows::Chunk::Chunk(const Chunk& source, std::vector<Row> source_rows)
    : rows(std::move(source_rows)) {
  copy_windows(source.windows);
  update_min_time();
  const bool is_copy = rows.size() == source.rows.size();
  if (is_copy) checksum_sum = source.checksum_sum;
  for (const Row& row : rows) {
    max_time = std::max(max_time, row.last_time);
    batch_count += row.batch_count;
    if (!is_copy) checksum_sum += compute_row_checksum(row);
  }
}

void ProducerRows::Chunk::update_min_time() {
  min_time = LogTime{INT64_MAX};
  for (const Row& row : rows) min_time = std::min(min_time, row.last_time);
}

void ProducerRows::Chunk::copy_windows(const std::vector<std::uint8_t>& source) {
  std::size_t size = 0;
  for (const Row& row : rows) size += row.window_size;
  std::vector<std::uint8_t> copy;
  copy.reserve(size + (size / 8) + kMaxWindowSize);
  copy.resize(size);
  std::uint16_t position = 0;
  for (Row& row : rows) {
    std::copy_n(source.data() + std::exchange(row.window_position, position), row.window_size,
                copy.data() + position);
    position += row.window_size;
  }
  windows = std::move(copy);
}

void ProducerRows::Chunk::set_window(Row& row, Bytes window) {
  if (window.size() > row.window_size) {
    row.window_size = 0;
    if (windows.size() + window.size() > windows.capacity()) copy_windows(windows);
    row.window_position = windows.size();
    windows.resize(windows.size() + window.size());
  }
  row.window_size = window.size();
  std::ranges::copy(window, windows.data() + row.window_position);
}

std::uint64_t ProducerRows::Chunk::compute_row_checksum(const Row& row) const {
  std::array<std::uint8_t, 16> header{};
  boost::endian::store_little_s64(header.data(), row.key);
  boost::endian::store_little_s64(header.data() + 8, row.last_time.value);
  const Checksum epoch{static_cast<std::uint16_t>(row.epoch)};
  return compute_checksum(get_window(row), compute_checksum(header, epoch)).value;
}

ProducerRows ProducerRows::freeze_rows() {
  ProducerRows frozen;
  frozen.table_ = table_.freeze_table();
  frozen.batch_count_ = batch_count_;
  frozen.checksum_sum_ = checksum_sum_;
  return frozen;
}

ProducerState ProducerRows::unpack_row(const Chunk& chunk, const Row& row) {
  ProducerState state{.producer_id = row.key, .epoch = row.epoch, .last_time = row.last_time};
  VarintReader reader{chunk.get_window(row)};
  while (state.window.size() < row.batch_count) state.window.push_back(read_batch(reader));
  for (std::size_t index = 0; index < row.crc_count; ++index) {
    state.window[row.batch_count - row.crc_count + index].crc =
        boost::endian::load_little_u32(&reader.rest[index * kCrcSize]);
  }
  return state;
}

std::optional<ProducerState> ProducerRows::find_producer(std::int64_t producer_id) const {
  const auto [chunk, row] = table_.find_row(producer_id);
  if (row == nullptr) return std::nullopt;
  return unpack_row(*chunk, *row);
}

std::optional<ProducerPosition> ProducerRows::find_next_position(std::int64_t producer_id) const {
  const Row* row = table_.find_row(producer_id).row;
  if (row == nullptr) return std::nullopt;
  return ProducerPosition{row->epoch, row->next_sequence};
}

void ProducerRows::prefetch_producers(Bytes batches) const {
  std::array<std::int64_t, kPrefetchCount> ids;
  while (!batches.empty()) {
    std::size_t count = 0;
    while (!batches.empty() && count < ids.size()) {
      const BatchView batch(batches);
      batches = batches.subspan(batch.get_size());
      if (batch.is_idempotent() && (count == 0 || ids[count - 1] != batch.get_producer_id()))
        ids[count++] = batch.get_producer_id();
    }
    if (count < 2) return;
    table_.prefetch_rows(std::span(ids).first(count));
    for (const std::int64_t id : std::span(ids).first(count)) {
      const auto [chunk, row] = table_.find_row(id);
      if (row == nullptr) continue;
      const Bytes window = chunk->get_window(*row);
      __builtin_prefetch(&window.front());
      __builtin_prefetch(&window.back());
    }
  }
}

void ProducerRows::write_row(Table::WritableRow target, const Row& values, Bytes window) {
  auto [chunk, row, is_new] = target;
  const std::uint64_t old_checksum = is_new ? 0 : chunk.compute_row_checksum(row);
  batch_count_ = batch_count_ - row.batch_count + values.batch_count;
  chunk.batch_count = chunk.batch_count - row.batch_count + values.batch_count;
  row.last_time = values.last_time;
  row.next_sequence = values.next_sequence;
  row.epoch = values.epoch;
  row.batch_count = values.batch_count;
  row.crc_count = values.crc_count;
  may_have_crcs_ |= row.crc_count > 0;
  chunk.set_window(row, window);
  chunk.min_time = std::min(chunk.min_time, row.last_time);
  // An outdated min_time would make an expiry visit the rows.
  if (row.last_time.value / kMinTimeUpdateIntervalMs >
      chunk.max_time.value / kMinTimeUpdateIntervalMs)
    chunk.update_min_time();
  chunk.max_time = std::max(chunk.max_time, row.last_time);
  const std::uint64_t difference = chunk.compute_row_checksum(row) - old_checksum;
  checksum_sum_ += difference;
  chunk.checksum_sum += difference;
}

[[gnu::flatten]] void ProducerRows::add_batches(std::int64_t producer_id, std::int16_t epoch,
                                                std::span<const ProducerBatch> batches,
                                                LogTime log_time) {
  const Table::WritableRow target = table_.change_row(producer_id);
  const std::size_t old_count = target.row.epoch == epoch ? target.row.batch_count : 0;
  const std::size_t kept_count = std::min(old_count, kProducerWindowSize - batches.size());
  const bool has_crcs = batches.front().crc.has_value();
  const std::size_t kept_crc_count =
      has_crcs ? std::min<std::size_t>(target.row.crc_count, kept_count) : 0;
  const Row values{
      .last_time = log_time,
      .next_sequence = get_next_sequence(batches.back()),
      .epoch = epoch,
      .batch_count = static_cast<std::uint8_t>(kept_count + batches.size()),
      .crc_count = static_cast<std::uint8_t>(has_crcs ? kept_crc_count + batches.size() : 0)};
  WindowBytes window;
  VarintWriter writer{window.data()};
  const Bytes old_window = target.chunk.get_window(target.row);
  if (kept_count > 0) {
    const Bytes varints = old_window.first(old_window.size() - (target.row.crc_count * kCrcSize));
    writer.write_bytes(skip_batches(varints, old_count - kept_count));
  }
  for (const ProducerBatch& batch : batches) write_batch(writer, batch);
  if (kept_crc_count > 0) writer.write_bytes(old_window.last(kept_crc_count * kCrcSize));
  for (const ProducerBatch& batch : batches) {
    if (!batch.crc) break;
    boost::endian::store_little_u32(writer.position, *batch.crc);
    writer.position += kCrcSize;
  }
  write_row(target, values, {window.data(), writer.position});
}

Result<> ProducerRows::store_producer(const ProducerState& state) {
  TRY(check_batch_count(state.producer_id, state.window.size()));
  WindowBytes window;
  VarintWriter writer{window.data()};
  for (const ProducerBatch& batch : state.window) write_batch(writer, batch);
  write_row(table_.change_row(state.producer_id),
            {.last_time = state.last_time,
             .next_sequence = get_next_sequence(state.window.back()),
             .epoch = state.epoch,
             .batch_count = static_cast<std::uint8_t>(state.window.size())},
            {window.data(), writer.position});
  return {};
}

void ProducerRows::remove_crcs() {
  if (!std::exchange(may_have_crcs_, false)) return;
  std::vector<std::int64_t> producer_ids;
  table_.visit_rows({}, [&](const Chunk& /*chunk*/, const Row& row) {
    if (row.crc_count > 0) producer_ids.push_back(row.key);
  });
  for (const std::int64_t id : producer_ids) CHECK(store_producer(find_producer(id).value()));
}

void ProducerRows::expire_producers(LogTime min_time,
                                    absl::FunctionRef<void(std::int64_t)> on_expired) {
  table_.erase_chunks([&](const Chunk& chunk) {
    if (chunk.max_time >= min_time) return false;
    const std::int64_t last_id = chunk.rows.back().key;
    if (!have_same_block(chunk.rows.front().key, last_id)) return false;
    batch_count_ -= chunk.batch_count;
    checksum_sum_ -= chunk.checksum_sum;
    on_expired(last_id);
    return true;
  });
  table_.erase_rows([&](const Chunk& chunk) { return chunk.min_time < min_time; },
                    [&](Chunk& chunk) { expire_rows(chunk, min_time, on_expired); });
}

void ProducerRows::expire_rows(Chunk& chunk, LogTime min_time,
                               absl::FunctionRef<void(std::int64_t)> on_expired) {
  std::optional<std::int64_t> last_id;
  std::erase_if(chunk.rows, [&](const Row& row) {
    if (row.last_time >= min_time) return false;
    const std::uint64_t checksum = chunk.compute_row_checksum(row);
    checksum_sum_ -= checksum;
    chunk.checksum_sum -= checksum;
    batch_count_ -= row.batch_count;
    chunk.batch_count -= row.batch_count;
    if (last_id && !have_same_block(*last_id, row.key)) on_expired(*last_id);
    last_id = row.key;
    return true;
  });
  if (last_id) on_expired(*last_id);
  chunk.update_min_time();
}

void ProducerRows::visit_producers(vsr::StateGeneration generation,
                                   absl::FunctionRef<void(const ProducerState&)> visit) const {
  table_.visit_rows(generation,
                    [&](const Chunk& chunk, const Row& row) { visit(unpack_row(chunk, row)); });
}

void ProducerRows::pack_producers(vsr::StateGeneration generation, FormatVersion version,
                                  BufferBuilder& output) const {
  const bool has_crcs = has_feature(version, Feature::kBatchCrcs);
  std::int64_t previous_id = 0;
  table_.visit_rows(generation, [&](const Chunk& chunk, const Row& row) {
    VarintWriter writer{output.extend((5 * kMaxVarintSize) + row.window_size)};
    writer.write_difference(row.key, std::exchange(previous_id, row.key));
    writer.write_varint(row.last_time.value);
    writer.write_varint(static_cast<std::uint16_t>(row.epoch));
    writer.write_varint(row.batch_count);
    if (has_crcs) writer.write_varint(row.crc_count);
    writer.write_bytes(
        chunk.get_window(row).first(row.window_size - (has_crcs ? 0 : row.crc_count * kCrcSize)));
    output.truncate(writer.position - output.data());
  });
}

Result<> ProducerRows::unpack_producers(Bytes packed, FormatVersion version) {
  Row values;
  for (VarintReader reader{packed}; !reader.rest.empty();) {
    values.key = reader.read_difference(values.key);
    values.last_time = LogTime{static_cast<std::int64_t>(reader.read_varint())};
    values.epoch = static_cast<std::int16_t>(reader.read_varint());
    const std::uint64_t batch_count = reader.read_varint();
    TRY(check_batch_count(values.key, batch_count));
    const std::uint64_t crc_count =
        has_feature(version, Feature::kBatchCrcs) ? reader.read_varint() : 0;
    const std::uint8_t* window_start = reader.rest.data();
    values.batch_count = batch_count;
    for (std::uint64_t index = 0; index < batch_count; ++index)
      values.next_sequence = get_next_sequence(read_batch(reader));
    if (reader.has_failed) {
      return make_error(ErrorCode::kCorruption, "producer_id={} has an invalid varint", values.key);
    }
    if (crc_count > batch_count || crc_count * kCrcSize > reader.rest.size()) {
      return make_error(ErrorCode::kCorruption,
                        "producer_id={} has crc_count={} for batch_count={} and {} remaining bytes",
                        values.key, crc_count, batch_count, reader.rest.size());
    }
    values.crc_count = crc_count;
    reader.rest = reader.rest.subspan(crc_count * kCrcSize);
    write_row(table_.change_row(values.key), values, Bytes(window_start, reader.rest.data()));
  }
  return {};
}

}  // namespace vrlog::partition
