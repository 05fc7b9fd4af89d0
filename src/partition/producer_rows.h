#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/result.h"
#include "partition/producer_state.h"
#include "vsr/chunked_table.h"

namespace vrlog::partition {

// Where a batch stands in its producer's order.
struct ProducerPosition {
  std::int32_t epoch = 0;
  std::int32_t sequence = 0;

  auto operator<=>(const ProducerPosition&) const = default;
};

// The replicated state of a partition's producers, in about 110 bytes each. A window is stored as
// varints, which are also its form in a packed snapshot and in the digest; see
// docs/internals/formats.md.
class ProducerRows {
 public:
  // The result must not be changed.
  ProducerRows freeze_rows();
  vsr::StateGeneration get_generation() const { return table_.get_generation(); }
  bool has_removal_after(vsr::StateGeneration generation) const {
    return table_.has_removal_after(generation);
  }

  std::size_t get_producer_count() const { return table_.get_row_count(); }
  std::size_t get_batch_count() const { return batch_count_; }
  // The sum of the rows' checksums.
  Checksum get_checksum() const { return Checksum{checksum_sum_}; }

  std::optional<ProducerState> find_producer(std::int64_t producer_id) const;
  // Returns what follows the producer's last batch.
  std::optional<ProducerPosition> find_next_position(std::int64_t producer_id) const;

  // Loads the rows of the idempotent batches' producers into the processor's cache. With thousands
  // of producers, one add_batches after another would wait for about five cache misses each.
  void prefetch_producers(Bytes batches) const;

  // batches has 1 to kProducerWindowSize elements. All or none of them have a CRC.
  void add_batches(std::int64_t producer_id, std::int16_t epoch,
                   std::span<const ProducerBatch> batches, LogTime log_time);
  // Inserts or replaces a producer. Fails unless it has 1 to kProducerWindowSize batches. It
  // stores no CRC.
  Result<> store_producer(const ProducerState& state);
  // It visits no row unless one has had a CRC since the last call.
  void remove_crcs();
  // Removes the producers whose last_time is below min_time. on_expired receives some of their IDs,
  // including the highest of each ExpiredProducers block.
  void expire_producers(LogTime min_time, absl::FunctionRef<void(std::int64_t)> on_expired);

  // These three cover the producers that changed after generation, in the order of their IDs.
  std::uint32_t count_producers(vsr::StateGeneration generation) const {
    return table_.count_rows(generation);
  }
  void visit_producers(vsr::StateGeneration generation,
                       absl::FunctionRef<void(const ProducerState&)> visit) const;
  void pack_producers(vsr::StateGeneration generation, FormatVersion version,
                      BufferBuilder& output) const;
  // Inserts or replaces the producers in the output of pack_producers.
  Result<> unpack_producers(Bytes packed, FormatVersion version);

 private:
  struct Row {
    // The producer ID.
    std::int64_t key = 0;
    LogTime last_time;
    vsr::StateGeneration generation;
    std::int32_t next_sequence = 0;
    std::int16_t epoch = 0;
    // The row's bytes in Chunk::windows.
    std::uint16_t window_position = 0;
    std::uint8_t window_size = 0;
    std::uint8_t batch_count = 0;
    // The window ends with the CRCs of this many last batches.
    std::uint8_t crc_count = 0;
  };

  struct Chunk {
    std::vector<Row> rows;
    // A window that grows moves to the end, and leaves a gap until the capacity is used up.
    std::vector<std::uint8_t> windows;
    // Bounds of the rows' last_time.
    LogTime min_time{INT64_MAX};
    LogTime max_time{INT64_MIN};
    // Sums over the rows, so that a chunk can expire without a visit of each.
    std::uint64_t checksum_sum = 0;
    std::size_t batch_count = 0;

    Chunk() = default;
    Chunk(const Chunk& source, std::vector<Row> source_rows);

    Bytes get_window(const Row& row) const {
      return Bytes(windows).subspan(row.window_position, row.window_size);
    }
    void update_min_time();
    void set_window(Row& row, Bytes window);
    // Takes the windows of rows from source, without gaps.
    void copy_windows(const std::vector<std::uint8_t>& source);
    std::uint64_t compute_row_checksum(const Row& row) const;
  };

  using Table = vsr::ChunkedTable<Chunk>;

  // Takes last_time, next_sequence, epoch and the counts from values.
  void write_row(Table::WritableRow target, const Row& values, Bytes window);
  void expire_rows(Chunk& chunk, LogTime min_time,
                   absl::FunctionRef<void(std::int64_t)> on_expired);
  static ProducerState unpack_row(const Chunk& chunk, const Row& row);

  Table table_;
  std::size_t batch_count_ = 0;
  std::uint64_t checksum_sum_ = 0;
  bool may_have_crcs_ = false;
};

}  // namespace vrlog::partition
