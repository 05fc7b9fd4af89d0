#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bench/load/driver.h"

namespace vrlog::bench {

// Schedules and records the appends of one thread's producers.
class LoadGenerator final : public ProducerHost {
 public:
  struct Assignment {
    std::uint32_t generator = 0;
    std::uint32_t thread_index = 0;
    std::uint32_t partition_count = 0;
  };

  LoadGenerator(Recorder& recorder, Driver& driver, const ProducerOptions& options,
                Assignment assignment);

  bool poll_readiness();
  void start_load(Timestamp start_time, Timestamp end_time);
  void shorten_load(Timestamp end_time) { end_time_ = std::min(end_time_, end_time); }
  // Whether the load has ended and every record is acknowledged.
  bool is_drained() const;
  // Raises the end of each partition's range past its acknowledged records.
  void extend_offsets(std::vector<OffsetRange>& offsets) const;
  // Destroys the producers, submits the history, and returns the number of unacknowledged records.
  std::uint64_t finish_load();

  void acknowledge_records(const RecordIdentity& first, std::uint32_t count,
                           std::int64_t offset) override;

 private:
  struct ProducerState {
    std::uint64_t id = 0;
    std::unique_ptr<Producer> client;
    std::vector<std::uint32_t> partitions;
    // Parallel to partitions.
    std::vector<std::uint32_t> next_sequences;
    // In a closed loop, the number of records that it may submit.
    std::uint64_t credit = 0;
  };

  struct Route {
    std::uint32_t producer_index;
    std::uint32_t partition_index;
  };

  struct PartitionState {
    RangeLog acknowledgements;
    std::vector<Route> routes{};
    StallTracker stalls{};
    std::uint64_t outstanding_count = 0;
    std::int64_t end_offset = 0;
  };

  void handle_timer();
  void submit_due_appends(Timestamp now);
  bool is_backlogged(const PartitionState& partition) const;
  void spend_credit(ProducerState& producer, Timestamp now);
  void submit_append(ProducerState& producer, std::size_t partition_index, std::uint32_t key,
                     Timestamp scheduled_time);

  Recorder& recorder_;
  const ProducerOptions& options_;
  RandomEngine random_;
  RecordFactory records_;
  KeyDistribution keys_;
  // Absent in a closed loop.
  std::optional<ArrivalProcess> arrivals_;
  std::vector<PartitionState> partitions_;
  std::vector<ProducerState> producers_;
  Timestamp start_time_;
  Timestamp end_time_;
  // The number of consecutive appends that went to a backlogged partition.
  std::uint64_t backlogged_append_count_ = 0;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::bench
